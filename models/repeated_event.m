-- The events of one name. An agent completes one version twice, with the ordinals 1 and 3, since it never heard of the first
-- completion. Another version may complete with the ordinal 2. Each is committed at any time, and a read returns the committed ones.
-- Each version has one delivery at a time, which reads, sends, and then commits its marks.
const
  OMIT_REPETITION: true;          -- if another completion of the version is notified
  OMISSION_AWAITS_EVENT: true;    -- false: the other one need not be notified
  OMISSION_CHECKS_ORDER: true;    -- a later completion is omitted only if no other version lies between
  OTHER_RESTORES_ORDER: true;     -- the delivery of a version that lies between also sends the later completion

type
  Ordinal: 1..3;
  OrdinalSet: array [Ordinal] of boolean;

var
  committed, notified, received: OrdinalSet;
  deliveries: array [boolean] of record ordinal: 0..3; events: OrdinalSet; end;  -- by "is the other version"

function is_repetition(o: Ordinal): boolean;
begin
  return OMIT_REPETITION & o != 2 & (OMISSION_AWAITS_EVENT ? notified[4 - o] : committed[4 - o])
    & (o = 3 & OMISSION_CHECKS_ORDER -> !committed[2]);
end;

startstate begin clear committed; clear notified; clear received; clear deliveries; end;

ruleset o: Ordinal do alias delivery: deliveries[o = 2] do
  rule "commit the completion" !committed[o] ==> begin committed[o] := true; end;

  rule "read the name" committed[o] & !notified[o] & delivery.ordinal = 0 ==> begin
    delivery.ordinal := o; delivery.events[o] := !is_repetition(o);
    if o = 2 & OTHER_RESTORES_ORDER & committed[1] & committed[3] then delivery.events[3] := true; end;
  end;

  rule "send the events and commit the mark" delivery.ordinal = o ==> begin
    for e: Ordinal do received[e] := received[e] | delivery.events[e]; end;
    notified[o] := true; clear delivery;
  end;
end; end;

invariant "file_has_one_event" received[1] & received[3] -> committed[2];

invariant "latest_event_is_latest_version"
  (forall o: Ordinal do committed[o] = notified[o] end) ->
    (committed[1] | committed[3] -> received[1] | received[3]) & (committed[2] & committed[3] -> received[3]);
