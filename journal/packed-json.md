# Shorter JSON between regions, where TLS forbids compression

## The problem

Since 0.5.0, links with TLS are not compressed. Somebody who can write a value and watch a link could
otherwise test guesses at others' data, one byte after another, as in the CRIME attack. That took a
write of JSON from 1,100 bytes between regions to 3,280. At the peak rate and $0.02 a GB, each 1,000
bytes are about $30,000 a month.

The aim was 1,700 bytes, while no packet's size gives a secret away, even one that shares its value
with a stranger's input. **The lab's values send 1,650 bytes where entries are large, and 1,890 where
they are small. Other shapes gain less, so the aim is missed.**

## What a safe design can do

Every compressor gains by finding that two pieces of data are equal, and the size then says so. It does
not help to compress each value alone, since a stranger's name may sit beside a token in one value. Nor
does padding to a step, since the stranger can fill a value up to the step's edge.

So the size must be a sum over the pieces, in which no term depends on two of them. That leaves fixed
codes. A fixed Huffman code would tell something of each secret's letters. We therefore give all
characters of a string the same number of bits, by the narrowest of six alphabets that has them all.
Punctuation, `true` and `false` take four bits. `crates/transport/src/packing/` does that to every JSON
object in a frame, wherever it lies, so no message changes.

That was the first design. It parsed the JSON, so a stranger who broke the quotes could have a secret read
as if it stood outside a string. A tester found that ` tru` then showed whether the secret began with `e`.

**So now nothing is parsed.** Text is cut at each of `"{}[]:,`, inside strings too, and each word between
takes one alphabet. `true` and `false` are only words of an alphabet of eight letters. A stranger can lengthen
a secret's first or last word, and learn its alphabets, but can move no boundary within it. The test puts
50,000 random runs of quotes, backslashes and half words around two secrets of one length and alphabet,
and requires equal sizes.

These shapes were written after the code, but for the first. Instructions are by callgrind.

| | Lab's | Match | The same with blanks | Quests | Tiles | Chat | Login | Instructions a byte, to pack and unpack |
|---|---|---|---|---|---|---|---|---|
| By parsing | 1.94 | 1.66 | 1.58 | 1.68 | 1.27 | 1.39 | 1.41 | 31 + 35 |
| **By words** | 1.90 | 1.63 | 1.55 | 1.66 | 1.60 | 1.33 | 1.40 | 33 + 22 |

That is 2.0 and 1.4 ns a byte for the lab's, or 6 µs a write. A leading node that sends 20,000 writes a
second packs for 4% of a core, so packing cannot explain tens of milliseconds of latency. At 10,000 writes
a second on 42 shards, a write sent 1,855 bytes, against 1,837 by parsing. Vector instructions might halve the time. The rest of this page is about the first design.

## The options

These are the ratios on 3,000 generated values of each shape. The first is the lab's. We wrote the
other four once the code was finished.

| Design | Lab's | Profile | Positions | Mail | Session | Can it test a guess? |
|---|---|---|---|---|---|---|
| Deflate over the whole link | 2.95 | 2.90 | 2.88 | 4.20 | 1.78 | At anything, byte by byte |
| Deflate on each value alone | 1.93 | 1.39 | 2.18 | 1.63 | 1.13 | Within one value, byte by byte |
| Packing by shape. **Kept.** | 1.94 | 1.61 | 1.75 | 1.26 | 1.35 | No |
| The same, if each field's name took 13 bits | 2.62 | 2.52 | 1.77 | 1.34 | 1.54 | It depends on the list of names |

Packing takes 2.2 to 4.5 ns a byte, and unpacking 1.2 to 2.4, on a busy machine. That is about 7 µs for
a write of the lab's. Frames with no JSON are only searched for `{"`. A version that went by whole words,
to spare the processor's guesses at where strings end, was a sixth slower.

With two nodes a region, TLS, 96 shards and 20,000 writes a second, in alternate runs of one program:

| | Bytes between regions | µs a write |
|---|---|---|
| `compress_links = false` | 2,792; 2,771 | 306; 294 |
| Packed | 1,891; 1,888 | 329; 289 |

A quarter of those cores' time went to others, so the times show only that the cost is not large. No
answer was wrong. About 950 of the bytes are not values. With one node a region, 8 shards and 15,000 writes a
second, entries are nearly as large as at the peak, and one run sent 1,652 bytes.

## The way to 1,700

Much of what is left is the names of fields. With a list of them, the lab's writes would send an
estimated 240 bytes less. The question is where the list comes from.

| The list | Verdict |
|---|---|
| Each link learns it | Some programs use data as names, such as a map of friends. A stranger could ask whether a name is in the list. |
| It learns only names that occur in many shards | A stranger with many accounts plants a guess, and watches whether a victim's packet shrinks. |
| It learns, and after any unknown name does without the list for a time that doubles | That bounds the leak at one bit for each rest, and values leak nothing. But it is not nothing, and any player could switch the gain off. |
| English words, built in | It is safe, and needs no setting. It takes a list of some 30,000 words, and splitting names such as `gamesPlayed`. Not tried. |
| The operator's, as a setting of the cluster | It is safe, and a tool could propose it from a sample. A frame must then say which list it uses. This is what we would build next. |

Text and random tokens gain little from any safe design, so no design reaches 1,700 for every shape.

## The bytes that are not values

These are from a capture of all links, at 10,000 writes a second on 42 shards, which sent 1,810 bytes a write.

| Part, for a write and its read | Bytes |
|---|---|
| JSON, packed | 950 |
| Entries, for four followers. Two fifths are tokens' ids and headers | 330 |
| Writes: keys, tokens, sessions and dates | 260 |
| Reads and the heads of their answers | 70 |
| Other answers, and probes | 125 |
| Frames, timestamps, heartbeats and Raft's answers | 75 |

Sending each message's head as its difference from the last of its kind would save an estimated 95 bytes,
or 140 with a table for each shard. That needs state in every connection and another copy of each frame,
and still misses 1,700 where entries are small. It was not built.

By the metrics' lanes, with five nodes and TLS, nothing is sent twice: no follower missed a record, and no write was
repeated. What differs between clusters is what each entry and frame costs, shared among fewer writes.

| Bytes for a write and its read | Clients' lane | Log | Control | All, over the whole run |
|---|---|---|---|---|
| 32 shards, 7,500 writes a second | 1,071 | 758 | 34 | 1,868 |
| 4 shards, 9,000 writes a second | 1,011 | 674 | 13 | 1,701 |

By calculation, tighter alphabets would save about 30 bytes, and a shorter header on packed frames about 15. Neither
was worth a change of the form.

## A second try at a secret

A second author read the packing by words, and found no way to learn more from it than it admits. But the packing is not
all that shortens a link's bytes. Abridged entries compare data too, with TLS or without, and did so in 0.5.0.

- A cell's name leaves out the prefix that it shares with a recent name in its entry. That may be another user's key.
- A value leaves out its end, if the write's request has the same 32 bytes or more. The request may hold a stranger's
  input, and the value a secret that the stranger never sent.

We tried both as a user of a lab with TLS and one shard. `onetrip_sent_bytes_total{lane="log"}` stood in for a watcher
of the link. The secret had three random digits, and each guess at a digit took 200 writes.

| The guess | Before | After |
|---|---|---|
| A key that is written beside one whose name has the secret | **All three digits were found.** The right one was 4 bytes shorter, which is one for each follower. | The best two guesses were within 0.1 byte, and no digit was found. |
| A script's argument, of which it writes a part into a value that ends with the secret and 35 known bytes | **The last digit was found,** by 2 bytes. The next was lost in the packing's rounding. | All guesses were within 0.4 byte, and no digit was found. |

Our user wrote both keys in one command. A stranger would have to meet the victim's write in one entry, again and again.

So with TLS, unless `compress_links` is on, a leader matches only wholes. It refers to a record only for all of a string
or a field. Half of a name is shared whole, or else up to a colon. Only the sender chooses, so the forms are as they were.
The lab's values sent 1,868 bytes against 1,850, and 1,701 against 1,745, so the cost is within the noise. But a witness
is now sent a value again if the command has built it from an argument, as `APPEND` does.

What is left needs a right guess at a whole value, or at a whole part of a name between colons. So a secret of a few
digits in a key's name can still be found by trying all of them. A token's header is also compared with the last one's,
and that covers a few bytes of its request's hash. We saw no use for those, and did not try.
