package dev.forkline.faults.record;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;

/** One line of the record. Times are {@link Clock}'s. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "is")
@JsonSubTypes({
  @JsonSubTypes.Type(Call.class),
  @JsonSubTypes.Type(Edition.class),
  @JsonSubTypes.Type(Exchange.class),
  @JsonSubTypes.Type(Fault.class),
  @JsonSubTypes.Type(Hold.class),
  @JsonSubTypes.Type(JobEnd.class),
  @JsonSubTypes.Type(Metered.class),
  @JsonSubTypes.Type(PoolOutage.class),
  @JsonSubTypes.Type(Probe.class),
  @JsonSubTypes.Type(Retention.class),
  @JsonSubTypes.Type(Wait.class)
})
public sealed interface Entry
    permits Call,
        Edition,
        Exchange,
        Fault,
        Hold,
        JobEnd,
        Metered,
        PoolOutage,
        Probe,
        Retention,
        Wait {}
