package dev.forkline.coordinator.learning;

import dev.forkline.coordinator.memory.MemoryPlan;
import dev.forkline.core.predictor.Answer;
import dev.forkline.core.predictor.Forecast;
import dev.forkline.core.predictor.Predictor;
import dev.forkline.core.predictor.Question;
import dev.forkline.core.predictor.TablePredictor;
import dev.forkline.core.predictor.Topic;
import java.util.List;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A predictor from a user's jar. An exception on a shard's thread ends its leader, and the next
 * leader would meet the same one, so here it costs only the guess.
 */
public final class UsersPredictor implements Predictor {
  private static final Logger LOG = LoggerFactory.getLogger(UsersPredictor.class);

  private final Predictor predictor;
  private final AtomicBoolean hasFailed = new AtomicBoolean();

  UsersPredictor(Predictor predictor) {
    this.predictor = predictor;
    LOG.info("Guessing with {}.", predictor.getClass().getName());
  }

  /** The predictor on the class path, or else the built-in one. */
  public static Predictor orBuiltIn() {
    return ServiceLoader.load(Predictor.class)
        .findFirst()
        .<Predictor>map(UsersPredictor::new)
        .orElseGet(() -> new TablePredictor(MemoryPlan.OF_PROCESS.predictorBytes()));
  }

  @Override
  public Forecast guess(Question question) {
    return attempt(() -> checked(predictor.guess(question)), Forecast.NONE);
  }

  private static Forecast checked(Forecast forecast) {
    List<Forecast.Guess> guesses = List.copyOf(forecast.guesses());
    for (Forecast.Guess guess : guesses) {
      if (guess.example().isMissingNode() || !(guess.odds() >= 0 && guess.odds() <= 1)) {
        throw new IllegalArgumentException("A guess needs an example, and odds from 0 to 1.");
      }
    }
    return new Forecast(guesses, forecast.provisional());
  }

  @Override
  public boolean learn(Question question, Answer answer) {
    return attempt(() -> predictor.learn(question, answer), false);
  }

  @Override
  public boolean overhear(Question question, Answer answer) {
    return attempt(() -> predictor.overhear(question, answer), false);
  }

  @Override
  public boolean isShortOfLessons(Question question) {
    return attempt(() -> predictor.isShortOfLessons(question), true);
  }

  @Override
  public boolean admitsLatestReplies() {
    return attempt(predictor::admitsLatestReplies, false);
  }

  @Override
  public List<byte[]> save() {
    return predictor.save();
  }

  @Override
  public byte @Nullable [] save(Topic topic) {
    return attempt(() -> Optional.ofNullable(predictor.save(topic)), Optional.<byte[]>empty())
        .orElse(null);
  }

  @Override
  public void forget(Topic topic) {
    attempt(
        () -> {
          predictor.forget(topic);
          return true;
        },
        false);
  }

  @Override
  public void load(byte[] piece) {
    predictor.load(piece);
  }

  private <T> T attempt(Supplier<T> call, T otherwise) {
    try {
      return call.get();
    } catch (RuntimeException | LinkageError e) {
      if (!hasFailed.getAndSet(true)) {
        // The message may hold a guessed value.
        LOG.warn(
            "The predictor threw {} at {}. Later failures are not logged.",
            e.getClass().getName(),
            List.of(e.getStackTrace()));
      }
      return otherwise;
    }
  }
}
