# Start-up of a command

**Problem.** Timing every operation showed one large gap: a search took 3 ms through the SDK and over 400 ms as a
command. The imports of typer, pydantic, httpx and rich were known. That the interpreter's exit cost about as much as
the largest of them was not.

`tenbridge search x`, 15 alternating runs on a shared machine, in milliseconds:

| Variant | Median | Minimum |
|---|---|---|
| Before | 629 | 492 |
| httpx does not import its own command line | 478 | 430 |
| `gc.freeze` at exit, so that the final collections skip every imported object | 510 | 398 |
| **Both** | 372 | 301 |

In a noisier series of 7 runs, also disabling the collector lowered the minimum from 318 to 300. It was not taken,
because `load` and the servers start through the same entry point. Disabling pydantic's plugin scan gained nothing
measurable. Replacing typer and httpx would remove most of the rest, at the price of a second HTTP client; not tried.

**A wrong measurement.** The first command times all ended in 16 or 66 ms. `subprocess.run` with a timeout and no pipe
polls for the exit every 50 ms. The benchmark now reads the command's output.
