# H7613: an early outage of S3 spoiled the folder

**Who found it.** An outside test of backups.

**How it showed.** S3 was down for 75 s from the first upload of `backup --follow`. Every later run said that the folder was not empty.

**Cause.** The thread that adds restore points began before the file `unfinished` was stored, and outlasted the outage where that did not.

**Fix.** The file is stored before anything else of an attempt begins. That alone made the command give up, since it waited
only for a store that had taken a write. It now waits out an outage of one that has answered a read.

**Test.** The finder's script, which takes an outage of over a minute. The project has no test of it.

**Cost.** None.
