-- One unsealed version, whose tombstone may leave the index, and two replicas that may have missed it. Each lookup in the
-- segments may fail. A proof is UploadState::unsealed_root_number; see reused_id.m. Root N includes the earlier roots.
const
  ROOT_COUNT: 2;
  ATTEMPT_COUNT: 2;

  ACCEPTS_PROOF: true;            -- false: an attempt that the root's tombstones may cover always needs a lookup
  PROOF_NEEDS_OWN_ROOT: true;     -- false: a proof for an earlier root suffices
  PROOF_SKIPS_EARLIER_ATTEMPTS: true;  -- an adoption sends the proof without the tombstones of earlier attempts

type
  Replica: scalarset(2);
  Attempt: 1..ATTEMPT_COUNT;
  Root: 0..ROOT_COUNT;

var
  replicas: array [Replica] of record
    latest_attempt, tombstone: 0..ATTEMPT_COUNT;
    proof, root: Root;
  end;
  tombstones: array [Root] of 0..ATTEMPT_COUNT;
  highest_root: Root;

-- Another version's tombstone makes the root's highest_removed_ordinal cover every attempt.
function admits_without_lookup(r: Replica; a: Attempt): boolean;
begin
  alias replica: replicas[r] do
    return replica.tombstone < a & (replica.root = 0 | ACCEPTS_PROOF
      & replica.proof >= (PROOF_NEEDS_OWN_ROOT ? replica.root : 1) & (a >= replica.latest_attempt | !PROOF_SKIPS_EARLIER_ATTEMPTS));
  end;
end;

procedure merge_state(r: Replica; a: 0..ATTEMPT_COUNT; tombstone: 0..ATTEMPT_COUNT; proof: Root);
begin
  alias replica: replicas[r] do
    if a > replica.latest_attempt then replica.latest_attempt := a; end;
    if tombstone > replica.latest_attempt then replica.latest_attempt := tombstone; end;
    if tombstone > replica.tombstone then replica.tombstone := tombstone; end;
    if proof > replica.proof then replica.proof := proof; end;
  end;
end;

startstate begin clear replicas; clear tombstones; highest_root := 0; end;

ruleset tombstone: 0..ATTEMPT_COUNT do
  rule "write a root" highest_root < ROOT_COUNT & tombstone >= tombstones[highest_root] ==> begin
    highest_root := highest_root + 1; tombstones[highest_root] := tombstone;
  end;
end;

ruleset r: Replica do alias replica: replicas[r] do
  rule "store the next root" replica.root < highest_root ==> begin replica.root := replica.root + 1; end;

  rule "drop the record" replica.latest_attempt <= tombstones[replica.root] ==> begin
    replica.latest_attempt := 0; replica.tombstone := 0; replica.proof := 0;
  end;

  ruleset a: Attempt do
    -- For an Open, or in the pass that follows each root.
    rule "look the version up" true ==> begin merge_state(r, a, tombstones[replica.root], replica.root); end;

    rule "admit an Open without the segments" admits_without_lookup(r, a) ==> begin merge_state(r, a, 0, 0); end;

    ruleset s: Replica do
      rule "adopt a copy after a lookup" tombstones[replica.root] < a ==> begin merge_state(s, a, 0, replica.root); end;
    end;
  end;

  ruleset s: Replica do
    rule "merge a record" true ==> begin merge_state(r, replicas[s].latest_attempt, replicas[s].tombstone, replicas[s].proof); end;
  end;
end; end;

invariant "removal_is_final"
  forall r: Replica do forall a: Attempt do admits_without_lookup(r, a) -> tombstones[replicas[r].root] < a end end;

invariant "checked_attempt_continues"
  forall r: Replica do forall a: Attempt do
    replicas[r].latest_attempt = a & replicas[r].tombstone < a & replicas[r].proof >= replicas[r].root
    -> admits_without_lookup(r, a) end end;
