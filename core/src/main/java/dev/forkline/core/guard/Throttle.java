package dev.forkline.core.guard;

/** Why a tool was last refused a guess. */
public enum Throttle {
  NONE("Guesses are not held back."),
  OFF("Guessing is switched off, by an operator or because this node is under strain."),
  QUEUE("Confirmed calls are waiting for the tool."),
  DECLARED_LIMIT("What is left of max_concurrency is kept for confirmed calls and better guesses."),
  RATE("What is left of max_rate is kept for confirmed calls."),
  FOUND_LIMIT("The tool's server has not shown that it has room for more calls."),
  BUDGET("The budget of wasted calls is spent."),

  /** Only a node of the first release reports this. */
  WRONG_GUESSES("Guesses are needed far less often than their odds say.");

  private final String explanation;

  Throttle(String explanation) {
    this.explanation = explanation;
  }

  public String explanation() {
    return explanation;
  }
}
