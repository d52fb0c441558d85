package dev.forkline.runbook.route;

import java.util.Map;

/** What a route can read of an alert. */
public interface AlertParts {
  Map<String, String> labels();

  Map<String, String> annotations();

  long startsAt();

  String fingerprint();

  String generatorUrl();
}
