-- `send` reserves an ordinal for a name with its Open, and sends bytes before the reply. The truck may
-- abandon an Open and repeat it, and every message stays deliverable for ever. All Opens name one version.
-- Reservations, commits and `remove` are atomic (see epoch.m, commit.m and tombstone.m).
const
  OPEN_COUNT: 4;
  STORE_FIRST_AT_ONCE: true;   -- bytes are stored under the name's first ordinal before the truck names it
  STORE_LATER_AT_ONCE: false;  -- the same for every other ordinal
  SEAL_FIRST_AT_ONCE: false;   -- the Seal of the first ordinal does not wait for the truck either

type
  Open: 1..OPEN_COUNT;
  Ordinal: 0..OPEN_COUNT;

var
  opens: array [Open] of record
    phase: enum {UNUSED, SENT, NAMED, ABANDONED, SAVED};  -- NAMED: the truck has sent AssignOrdinal
    ordinal: Ordinal;
    is_named, is_removed: boolean;  -- history for is_removed: `send` had ended before a `remove` began
  end;
  kept_ordinal: Ordinal;  -- that the running `send` has learned, and repeats in its further Opens
  first_open: Open;       -- of the running `send`
  reserved_ordinal, stored_ordinal, covered_ordinal: Ordinal;  -- the highest of each kind
  completed_ordinal: array [Open] of Ordinal;                  -- by the first Open of each `send`
  send_of: array [Open] of Open;

function is_active(o: Open): boolean; begin return opens[o].phase = SENT | opens[o].phase = NAMED; end;

function may_store(o: Open): boolean;
begin
  return opens[o].ordinal > covered_ordinal
    & (opens[o].is_named | (opens[o].ordinal = 1 ? STORE_FIRST_AT_ONCE : STORE_LATER_AT_ONCE));
end;

procedure store_bytes(o: Open);
begin
  assert !opens[o].is_removed "removal_is_final";
  if opens[o].ordinal > stored_ordinal then stored_ordinal := opens[o].ordinal; end;
end;

startstate begin
  clear opens; clear completed_ordinal; clear send_of;
  kept_ordinal := 0; first_open := 1; reserved_ordinal := 0; stored_ordinal := 0; covered_ordinal := 0;
end;

ruleset o: Open do alias open: opens[o] do
  rule "send an Open" open.phase = UNUSED & (o = 1 | opens[o - 1].phase != UNUSED & !is_active(o - 1)) ==> begin
    if o > 1 & opens[o - 1].phase = SAVED then first_open := o; kept_ordinal := 0; end;
    send_of[o] := first_open;
    open.ordinal := kept_ordinal; open.is_named := kept_ordinal != 0;
    open.phase := open.is_named ? NAMED : SENT;
  end;

  rule "reserve" open.phase != UNUSED & open.ordinal = 0 ==> begin
    reserved_ordinal := reserved_ordinal + 1; open.ordinal := reserved_ordinal;
  end;

  rule "name the ordinal" open.phase = SENT & open.ordinal != 0 ==> begin
    open.phase := NAMED; open.is_named := true; kept_ordinal := open.ordinal;
  end;

  rule "abandon the Open" is_active(o) ==> begin open.phase := ABANDONED; end;

  rule "store bytes" may_store(o) ==> begin store_bytes(o); end;

  rule "store the Seal" may_store(o) & (open.is_named | SEAL_FIRST_AT_ONCE) ==> begin
    store_bytes(o);
    assert completed_ordinal[send_of[o]] = 0 | completed_ordinal[send_of[o]] = open.ordinal "one_event_per_file";
    completed_ordinal[send_of[o]] := open.ordinal;
  end;

  rule "receive the completion" open.phase = NAMED & completed_ordinal[send_of[o]] = open.ordinal ==> begin
    open.phase := SAVED;
  end;
end; end;

rule "remove" begin
  covered_ordinal := stored_ordinal;
  for o: Open do
    opens[o].is_removed := exists later: Open do later >= o & opens[later].phase = SAVED end;
  end;
end;

invariant "first_bytes_need_no_reply" opens[1].ordinal = 1 & covered_ordinal = 0 -> may_store(1);
