# D1400: a rollback deleted later functions, unless its backup had none

**Who found it.** An outside test of backups.

**How it showed.** After `restore --replace`, FCALL of a library that was loaded since the backup
failed. With a backup that had no library, it worked.

**Cause.** All libraries are one hidden key. Clearing spared it, and the backup's copy then
overwrote it.

**Fix.** The backup's libraries are laid over the cluster's. One of the cluster's goes only if it
shares a library's or a function's name with the backup. Replacing them all would be as consistent,
but loaded scripts are promised to stay, and functions keep the promises of scripts. The gates also
stay shut until gateways' copies of the old libraries have lapsed.

**Test.** `a_rollback_restores_its_libraries_and_keeps_those_that_do_not_clash`.

**Cost.** A restore with libraries into a serving cluster takes 2 s at least. Together they may pass
512 KiB, and can then only shrink.
