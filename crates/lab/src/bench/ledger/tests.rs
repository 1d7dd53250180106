use super::*;
use crate::bench::Values;
use crate::resp::Value;

const RUN: u32 = 7;
const ID: PlayerId = PlayerId { space: RUN, region: 0, visitor: false, index: 0 };
const BUY: PlayerOp = PlayerOp::Purchase { version: 1, price: 10 };
const OK: Frame<&[u8]> = Frame::Simple(b"OK");

fn gold(change: i64) -> Value {
    Frame::Int(STARTING_GOLD + change)
}

fn set(version: u32) -> PlayerOp {
    PlayerOp::SetSession { version, expires: true }
}

fn record(version: u32, salt: Salt) -> Value {
    Frame::Bulk(ID.value::<RECORD_BYTES>(Stamp { run: RUN, version }, salt, Values::Random))
}

fn session(version: u32) -> Value {
    record(version, Salt::Session)
}

fn state(change: i64, items: &[u32]) -> [Value; 2] {
    let mut fields = vec![Frame::Bulk(b"gear".to_vec()), record(0, Salt::Gear)];
    for stamp in items.iter().map(|&version| Stamp { run: RUN, version }) {
        fields.push(Frame::Bulk(stamp.item_field().into()));
        fields.push(Frame::Bulk(ID.value::<ITEM_BYTES>(stamp, Salt::Item, Values::Random)));
    }
    [Frame::Array(vec![gold(change), session(0)]), Frame::Array(fields)]
}

fn ledger() -> Ledger {
    Ledger::new(RUN, [true].into_iter())
}

impl Ledger {
    /// A request that is answered before anything else happens.
    fn call<B: AsRef<[u8]>>(&mut self, op: PlayerOp, reply: &Frame<B>) -> Verdict {
        let sent = self.begin(0, op, None, None);
        self.confirm(0, ID, sent, reply)
    }
}

#[test]
fn a_lost_or_doubled_purchase_is_caught() {
    let mut ledger = ledger();
    ledger.call(BUY, &gold(-10)).unwrap();
    ledger.audit(0, ID, &state(-10, &[1])).unwrap();
    for wrong in [state(0, &[]), state(-20, &[1]), state(-10, &[]), state(-10, &[2])] {
        ledger.audit(0, ID, &wrong).unwrap_err();
    }
}

#[test]
fn a_purchase_that_was_given_up_may_go_either_way() {
    let mut ledger = ledger();
    let buy = ledger.begin(0, BUY, None, None);
    ledger.give_up(0, buy, true);
    ledger.audit(0, ID, &state(0, &[])).unwrap();
    ledger.audit(0, ID, &state(-10, &[1])).unwrap();
    ledger.audit(0, ID, &state(-20, &[1])).unwrap_err();
}

#[test]
fn a_repeated_purchase_is_applied_exactly_once() {
    let mut ledger = ledger();
    let buy = ledger.begin(0, BUY, Some(0), None);
    ledger.detach(0, buy);
    let read = ledger.begin(0, PlayerOp::GetWallet, Some(0), None);
    ledger.confirm(0, ID, buy, &gold(-10)).unwrap();
    // A read that was in flight all along may still show the wallet from before.
    ledger.confirm(0, ID, read, &gold(0)).unwrap();
    ledger.call(PlayerOp::GetWallet, &gold(0)).unwrap_err();
    ledger.audit(0, ID, &state(0, &[])).unwrap_err();
    ledger.audit(0, ID, &state(-10, &[1])).unwrap();
}

#[test]
fn overlapping_credits_show_in_any_order_but_never_disappear() {
    let mut ledger = ledger();
    let [one, four] = [1, 4].map(|amount| ledger.begin(0, PlayerOp::Credit { amount }, None, None));
    ledger.call(PlayerOp::GetWallet, &gold(2)).unwrap_err();
    ledger.call(PlayerOp::GetWallet, &gold(0)).unwrap();
    ledger.call(PlayerOp::GetWallet, &gold(4)).unwrap();
    ledger.call(PlayerOp::GetWallet, &gold(1)).unwrap_err();
    ledger.confirm(0, ID, one, &gold(5)).unwrap();
    ledger.confirm(0, ID, four, &gold(4)).unwrap();
    assert!(ledger.recent.is_empty());
}

#[test]
fn requests_on_one_connection_have_one_right_reply() {
    for (seen, is_right) in [(0, false), (1, true), (5, false)] {
        let mut ledger = ledger();
        let ops =
            [PlayerOp::Credit { amount: 1 }, PlayerOp::GetWallet, PlayerOp::Credit { amount: 4 }];
        let [first, read, _] = ops.map(|op| ledger.begin(0, op, Some(3), None));
        ledger.confirm(0, ID, first, &gold(1)).unwrap();
        assert_eq!(ledger.confirm(0, ID, read, &gold(seen)).is_ok(), is_right);
    }
}

#[test]
fn a_stale_or_misplaced_read_is_caught() {
    let mut ledger = ledger();
    ledger.call(set(1), &OK).unwrap();
    ledger.call(PlayerOp::GetSession, &session(1)).unwrap();
    for wrong in [session(0), session(2), record(1, Salt::Gear), Frame::Nil] {
        ledger.call(PlayerOp::GetSession, &wrong).unwrap_err();
    }
}

#[test]
fn either_of_two_overlapping_sessions_may_win_but_only_one() {
    for (winner, loser) in [(1, 2), (2, 1)] {
        let mut ledger = ledger();
        for sent in [1, 2].map(|version| ledger.begin(0, set(version), None, None)) {
            ledger.confirm(0, ID, sent, &OK).unwrap();
        }
        ledger.call(PlayerOp::GetSession, &session(0)).unwrap_err();
        ledger.call(PlayerOp::GetSession, &session(winner)).unwrap();
        ledger.call(PlayerOp::GetSession, &session(loser)).unwrap_err();
        assert!(ledger.recent.is_empty());
    }
}

#[test]
fn a_session_that_one_read_has_seen_is_seen_by_the_next() {
    let mut ledger = ledger();
    ledger.begin(0, set(1), None, None);
    ledger.call(PlayerOp::GetSession, &session(0)).unwrap();
    ledger.call(PlayerOp::GetSession, &session(1)).unwrap();
    ledger.call(PlayerOp::GetSession, &session(0)).unwrap_err();
}

#[test]
fn a_read_of_two_wallets_that_shows_half_a_trade_is_caught() {
    for (paid, received, is_right) in
        [(0, 0, true), (-10, 10, true), (-10, 0, false), (0, 10, false)]
    {
        let [buyer, seller] =
            [(BUY, paid), (PlayerOp::Credit { amount: 10 }, received)].map(|(op, change)| {
                let mut ledger = ledger();
                ledger.begin(0, op, None, Some(1));
                let read = ledger.begin(0, PlayerOp::GetWallet, None, None);
                ledger.confirm_balance(0, read, &gold(change)).unwrap()
            });
        assert_eq!(buyer.agrees_with(&seller).is_ok(), is_right);
    }
}
