package dev.forkline.e2e.console;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.forkline.testkit.FreePorts;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.awaitility.core.ConditionFactory;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WebDriverException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** A person at a headless Chromium, who waits for each thing to appear. */
final class Browser implements AutoCloseable {
  private final ChromeDriver driver;

  Browser(Path downloads) {
    var options =
        new ChromeOptions()
            .setBinary(onPath("chromium"))
            .addArguments(
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync")
            .setExperimentalOption(
                "prefs", Map.of("download.default_directory", downloads.toString()));
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox"); // Chromium does not start as root without it.
    }
    var service =
        new ChromeDriverService.Builder()
            .usingDriverExecutable(onPath("chromedriver"))
            .usingPort(FreePorts.one());
    driver = new ChromeDriver(service.build(), options);
    resize(1280);
  }

  private static File onPath(String program) {
    return Stream.of(requireNonNull(System.getenv("PATH")).split(File.pathSeparator))
        .map(directory -> new File(directory, program))
        .filter(File::canExecute)
        .findFirst()
        .orElseThrow(() -> new IllegalStateException("Put " + program + " on the PATH."));
  }

  static ConditionFactory soon() {
    return await()
        .pollInSameThread()
        .pollDelay(Duration.ZERO)
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptionsInstanceOf(WebDriverException.class);
  }

  void open(String url) {
    driver.get(url);
  }

  void resize(int width) {
    resize(width, 900);
  }

  private void resize(int width, int height) {
    driver.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", width, "height", height, "deviceScaleFactor", 1, "mobile", false));
  }

  WebElement find(String css) {
    return soon().until(() -> driver.findElement(By.cssSelector(css)), WebElement::isDisplayed);
  }

  List<String> texts(String css) {
    return driver.findElements(By.cssSelector(css)).stream().map(WebElement::getText).toList();
  }

  /** Clicks the button, link, option or step that has exactly this text or label. */
  void click(String label) {
    var target =
        By.xpath(
            "(//button|//a|//option|//summary/strong)[.='%1$s' or @aria-label='%1$s']"
                .formatted(label));
    soon().untilAsserted(() -> driver.findElement(target).click());
  }

  /** Says yes to the open dialog, and waits until the cluster has accepted that. */
  void confirm(String verb) {
    click(verb);
    soon().until(() -> texts("dialog"), List::isEmpty);
  }

  void fill(String css, String text) {
    find(css).clear();
    find(css).sendKeys(text);
  }

  void press(CharSequence... keys) {
    new Actions(driver).sendKeys(keys).perform();
  }

  WebElement focused() {
    return driver.switchTo().activeElement();
  }

  Object evaluate(String expression) {
    return requireNonNull(driver.executeScript("return " + expression));
  }

  /** Saves what the page looks like in target/screenshots, for a person to look at. */
  void shoot(String name) throws IOException {
    Path directory = Files.createDirectories(Path.of("target/screenshots"));
    Files.write(directory.resolve(name + ".png"), driver.getScreenshotAs(OutputType.BYTES));
  }

  /** The same for the whole page, at a phone's width and a desk's. It must fit both. */
  void shootWhole(String name) throws IOException {
    for (int width : new int[] {390, 1280}) {
      resize(width);
      resize(width, ((Number) evaluate("document.documentElement.scrollHeight")).intValue());
      shoot(name + "-" + width);
      assertThat(evaluate("document.documentElement.scrollWidth <= innerWidth")).isEqualTo(true);
    }
    resize(1280);
  }

  /** Uncaught errors and breaches of the content security policy, since the last call. */
  List<String> scriptErrors() {
    return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
        .map(LogEntry::getMessage)
        .filter(line -> line.contains("Uncaught") || line.contains("Content Security Policy"))
        .toList();
  }

  @Override
  public void close() {
    driver.quit();
  }
}
