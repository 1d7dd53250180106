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

A size still tells each string's length, as it always did, and now also its alphabet, such as hex or
lower case. A stranger who can break the JSON's quotes can have a secret read as if it stood outside
a string, and so learn how many digits it begins with. We claimed that no input makes the size
depend on whether a guess is right. A tester found right and wrong guesses alike in seven places, but also
one exception: after a stray quote, ` tru` shows whether the secret begins with `e`. The three words give
away four letters at most, and the attack cannot move on through the secret.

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
