# S512: a read-only Rust client took many times what it was charged

## How it showed

A node with `memory_mb = 256`, idle at 34 MB, went to 272 MB under frames of 5,000 reads of 16,000
bytes. It went to 187 MB when 400 clients each read 1 MB and then kept talking, and to 205 MB under
witness records of 10,000 short keys.

## The cause

Replies of up to 16 KiB had no rate, and a round holds all that it makes. A link was charged the
length of its buffers, but kept their room until it fell silent. A key was charged its bytes, but
takes some 50 more in a witness's index or in a waiting request.

## The fix

Readers' replies count against the shard's rate from 2 KiB, repeats included. A read-only user's
link gives spare room back at once. Witnesses and the leader charge for each key beyond the first
few. The three attacks now peak at 65, 54 and 60 MB.

## The test

`one_round_makes_only_so_many_bytes_of_replies_for_readers`,
`records_of_many_short_keys_are_charged_for_their_index`,
`work_is_charged_for_the_memory_of_its_keys`, and with a real node
`read_only_rust_clients_keep_no_room_from_their_long_replies`.

## The cost

Readers' replies of 2 to 16 KiB share the shard's 256 MB/s with longer ones. A read-only link
allocates its buffers for each burst. Witnesses are full sooner under writes of many keys, which
then take the ordered path. A witness adds up its index's size for each record.
