# H401: four simulated schedules did not settle in time

## How it showed

At de59a19, two of 50,000 schedules with `--forgetful --harsh --restless` failed `Settles`, and so
did two of 150,000 with `--forgetful` alone. None gave a wrong answer.

## The causes

They had five causes. Each file has its fix, its test and its cost.

| Schedule | Cause |
|---|---|
| 9270630 | [H430](H430-restart-waits-for-a-node-that-was-replaced.md): a restarted node waited for a node that had been replaced. |
| 9313073 | [H431](H431-change-of-voters-strands-a-clean-stop.md): a change of voters kept a cleanly stopped node from resuming. |
| 9044837 | [H432](H432-transaction-retries-without-a-pause.md): a transaction was retried without a pause. [H433](H433-reads-pay-for-writes-long-past.md): its locks ran up a debt that reads had to pay. |
| 9031120 | [H434](H434-abandoned-long-reads-hold-a-shard-up.md): the leader ran long reads that nobody waited for. |

A change to the protocol gives a seed another schedule, so a pass proves little. We therefore also
ran each schedule with the fixes switched on only from the moment when its faults end. All four then
passed, and all four failed with the fixes left off.
