# F96. `send_rest` at a sharer completed it without that very write

Found by a tester of the fixes. The holder had been cancelled, so the key passed to another sharer, who had to ask. The one with the word carried on past that new doubt.
It has the cause and the fix of [F95](F95.md). `SendRestTest.norDoesOneSkipItsOwnWriteWhenTheKeyPassesToAnotherWhoMustAsk` fails without that. The finder's script holds, 1 run of 1.
