package dev.forkline.core.predictor;

import com.fasterxml.jackson.databind.JsonNode;

/**
 * The part of a real output that a topic is about.
 *
 * @param meaning what it leads to: for {@code hits > 100}, true or false
 * @param example an output with that meaning, such as {@code {"hits": 4711}}
 */
public record Answer(JsonNode meaning, JsonNode example) {}
