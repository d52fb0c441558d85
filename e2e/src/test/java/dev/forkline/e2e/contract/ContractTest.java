package dev.forkline.e2e.contract;

import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Every story that needs no fault, all at once on one cluster. */
class ContractTest {
  @Nested
  @Execution(ExecutionMode.CONCURRENT)
  class Definitions extends DefinitionStories {}

  @Nested
  @Execution(ExecutionMode.CONCURRENT)
  class Submissions extends SubmissionStories {}

  @Nested
  @Execution(ExecutionMode.CONCURRENT)
  class Values extends ValueStories {}

  @Nested
  @Execution(ExecutionMode.CONCURRENT)
  class Retries extends RetryStories {}

  @Nested
  @Execution(ExecutionMode.CONCURRENT)
  class Replies extends ReplyStories {}

  @Nested
  @Execution(ExecutionMode.CONCURRENT)
  class ApiCalls extends ApiCallStories {}

  @Nested
  @Execution(ExecutionMode.CONCURRENT)
  class Jobs extends JobStories {}

  @Nested
  @Execution(ExecutionMode.CONCURRENT)
  class Credentials extends CredentialStories {}

  @Nested
  @Execution(ExecutionMode.CONCURRENT)
  class HostLimits extends HostLimitStories {}

  @Nested
  @Execution(ExecutionMode.CONCURRENT)
  class Quotas extends QuotaStories {}

  @Nested
  @Execution(ExecutionMode.CONCURRENT)
  class Steps extends StepStories {}

  @Nested
  @Execution(ExecutionMode.CONCURRENT)
  class Masks extends MaskStories {}

  @Nested
  @Execution(ExecutionMode.CONCURRENT)
  class Expressions extends ExpressionStories {}

  @Nested
  @Execution(ExecutionMode.CONCURRENT)
  class Ordering extends OrderingStories {}

  @Nested
  @Execution(ExecutionMode.CONCURRENT)
  class SharedReads extends SharedReadStories {}

  @Nested
  @Execution(ExecutionMode.CONCURRENT)
  class Limits extends LimitStories {}

  @Nested
  @Execution(ExecutionMode.CONCURRENT)
  class SharedKeys extends SharedKeyStories {}

  @Nested
  @Execution(ExecutionMode.CONCURRENT)
  class Settling extends SettleStories {}

  @Nested
  @Execution(ExecutionMode.CONCURRENT)
  class Signals extends SignalStories {}

  @Nested
  @Execution(ExecutionMode.CONCURRENT)
  class Blocks extends BlockStories {}

  @Nested
  @Execution(ExecutionMode.CONCURRENT)
  class Following extends FollowingStories {}

  @Nested
  @Execution(ExecutionMode.CONCURRENT)
  class Intervening extends InterveningStories {}

  @Nested
  @Execution(ExecutionMode.CONCURRENT)
  class Preparations extends PreparationStories {}

  /** One at a time, since each command is a JVM. */
  @Nested
  class CommandLine extends CommandLineStories {}

  @Nested
  class JobFailed extends JobFailedStories {}
}
