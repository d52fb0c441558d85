package dev.forkline.e2e.console;

import dev.forkline.e2e.rig.Reply;
import org.junit.jupiter.api.Test;

class UndoAndLockTest extends Stage {
  @Test
  void aWaiterLeadsToItsHolderWhichIsCancelledWithUndo() throws Exception {
    tool("drain", "write", _ -> new Reply(200, "1"));
    tool("undrain", "write", _ -> new Reply(502, "1"));
    send(
        at("runbooks", "mend")
            .put(
                json(
                    """
        {'lock': {'key': 'node/<b>&1'}, 'steps': [
          {'id': 'drain', 'tool': 'drain', 'for_each': ['ant'], 'undo': {'tool': 'undrain'}},
          {'id': 'ask', 'approval': {'message': 'Go on?'}}]}
        """)));
    run("holder", "mend", "{}");
    run("waiter", "mend", "{}");
    visit("workflows/waiter");
    sees("waiting for the lock “node/<b>&1”", "holder held it, with 1 waiting");

    visit("workflows/holder");
    sees("Go on?");
    browser.click("Cancel…");
    browser.find("dialog input[type=checkbox]").click();
    browser.confirm("Cancel workflow");
    sees("It is undoing its writes", "“undo:drain” at index 0");
    browser.click("It took effect…");
    browser.confirm("Record as applied");
    sees("Undos", "drain[0]", "but for those that were undone");

    visit("workflows/waiter");
    sees("Go on?");
  }
}
