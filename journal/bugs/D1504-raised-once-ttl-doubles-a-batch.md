# D1504: raising `once_ttl_s` let a batch run twice

## How it showed

An outside test of the server let a batch's tokens expire, raised the setting, and repeated the
batch with its true age. It ran again.

## The cause

`BATCH` compared the age with the present setting, but the tokens had the life of their first send.

## The fix

The map notes each raise with its time, and a batch that was first sent before then is judged by the
former value. The margin is a minute for the change to spread, and the former value for the repeat's
own way.

## The test

`a_raised_once_ttl_lets_no_old_batch_be_repeated`.

## The cost

A batch that is first sent within that margin after a raise is told "too late" by the former value,
though its tokens last longer.
