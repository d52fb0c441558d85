package dev.forkline.core.speculation;

/**
 * A step's calls on some guesses. It lives for as long as real results leave those guesses
 * standing: once refuted it is in no later tree, and once they are all confirmed it is sure.
 */
record Fork(Prospect prospect, Premises premises) {
  double odds() {
    return premises.odds();
  }
}
