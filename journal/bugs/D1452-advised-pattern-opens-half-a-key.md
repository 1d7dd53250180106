# D1452: the advised pattern opened a tag with half of a key

**Who found it.** A test of the fixes to backups.

**How it showed.** After a killed restore, `--match '*{mail}*'` succeeded, and the list `mail` was
served with a quarter of its elements.

**Cause.** That pattern was taken to cover the tag. It matches neither the key that has just the
tag's name, nor a tag with wildcards in it.

**Fix.** The pattern counts only with its wildcards escaped, and only if the backup's key of that
name is matched too.

**Test.** `a_closed_tag_is_not_opened_without_the_key_that_has_just_its_name`.

**Cost.** None.
