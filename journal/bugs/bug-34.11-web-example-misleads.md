# 34.11 The web example discards text, shows unsent messages as sent, and keeps deleted ones

**Found by** a model that used the example as a new user.

| Symptom | Fix |
|---|---|
| A refused message left the box, and the error was out of view. The list never scrolled. | The box is cleared after the commit. Only the list scrolls, and it follows its end. |
| Unsent messages looked sent, and linking again erased them without a warning. | They have a mark, and the button asks first. |
| A deleted message stayed. | `deletion` entries are applied. |
| The order changed at a reload. | The page stores the order in which it first showed them. |
| Long and pasted texts were cut, and a text could pose as the user's. | A message is shown whole, in a box of its own. The input has several lines. |
| A second tab failed at the first link, and blocked the next one. | `deviceExists` leads to `open`, and the other tabs reload for an erasure. |
| The status had internal names, and `waiting` no remedy. | It has sentences, and the command that brings the history. |
| A second `serve.js` deleted the running relay's manifest, or printed a stack trace. | It binds its port first, and waits for the relay's output instead of the file. |

**Cause.** The example had one test, of one message in each direction.

**Tests.** `example.test.js`. The confirmation and the text for `waiting` have none.
