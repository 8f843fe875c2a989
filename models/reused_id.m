-- One upload id of an agent, whose record may leave the index. The first run creates the id and seals content 1. A run with
-- restored state opens it again, for content 2. Each lookup in the segments may fail. Root N includes the earlier roots.
const
  ROOT_COUNT: 2;

  STORED_ID_NEEDS_PROOF: true;    -- false: a failed lookup admits it
  PROOF_NAMES_ROOT: true;         -- false: any record in the index is a proof
  PROOF_NEEDS_OWN_ROOT: true;     -- false: a proof for an earlier root suffices
  NEW_ID_EXCEEDS_ROOT: true;      -- an Open of a new id is a proof only above the root's ordinals, since it may be delayed

type
  Replica: scalarset(3);
  Content: 1..2;
  Root: 0..ROOT_COUNT;

var
  replicas: array [Replica] of record
    has_record, is_admitted: boolean;  -- the latter for the present run
    seal: 0..2;
    unsealed_root: Root;               -- the segments of that root have no Seal of the id
    root: Root;
  end;
  highest_root, sealed_root: Root;     -- the latter is the first with the Seal, or 0
  run: Content;
  is_opened: boolean;
  is_completed: array [Content] of boolean;

function has_cataloged_seal(root: Root): boolean; begin return sealed_root > 0 & sealed_root <= root; end;

function has_proof(r: Replica): boolean;
begin
  alias replica: replicas[r] do
    return replica.root = 0 | replica.seal > 0
      | (!PROOF_NAMES_ROOT ? replica.has_record : replica.unsealed_root >= (PROOF_NEEDS_OWN_ROOT ? replica.root : 1));
  end;
end;

startstate begin clear replicas; highest_root := 0; sealed_root := 0; run := 1; is_opened := false; clear is_completed; end;

rule "write a root" highest_root < ROOT_COUNT ==> begin highest_root := highest_root + 1; end;

rule "write a root with the Seal" highest_root < ROOT_COUNT & sealed_root = 0 & is_completed[1] ==> begin
  highest_root := highest_root + 1; sealed_root := highest_root;
end;

rule "restore the agent's state" run = 1 ==> begin
  run := 2; is_opened := false;
  for r: Replica do replicas[r].is_admitted := false; end;
end;

ruleset r: Replica do alias replica: replicas[r] do
  rule "store the next root" replica.root < highest_root ==> begin replica.root := replica.root + 1; end;

  rule "drop the record" replica.seal = 1 & has_cataloged_seal(replica.root) ==> begin
    replica.has_record := false; replica.seal := 0; replica.unsealed_root := 0; replica.is_admitted := false;
  end;

  rule "receive the first Open" true ==> begin
    replica.has_record := true; replica.is_admitted := replica.is_admitted | run = 1;
    if !has_cataloged_seal(replica.root) | !NEW_ID_EXCEEDS_ROOT then replica.unsealed_root := replica.root; end;
  end;

  -- For an Open, or in the pass that follows each root.
  rule "look the id up" true ==> begin
    replica.has_record := true; replica.is_admitted := true;
    if has_cataloged_seal(replica.root) then replica.seal := 1; else replica.unsealed_root := replica.root; end;
  end;

  rule "admit an Open without the segments" has_proof(r) | !STORED_ID_NEEDS_PROOF ==> begin
    replica.has_record := true; replica.is_admitted := true;
  end;

  rule "store the Seal" is_opened & replica.is_admitted & replica.seal = 0 ==> begin replica.seal := run; end;

  ruleset s: Replica do alias other: replicas[s] do
    rule "merge a record" other.has_record ==> begin
      replica.has_record := true;
      if other.seal > replica.seal then replica.seal := other.seal; end;
      if other.unsealed_root > replica.unsealed_root then replica.unsealed_root := other.unsealed_root; end;
    end;

    -- The truck takes a new id if Opened has another Seal.
    rule "report Opened" r != s & replica.is_admitted & other.is_admitted & replica.seal = 0 & other.seal = 0
    ==> begin is_opened := true; end;

    rule "report the completion" r != s & replica.is_admitted & other.is_admitted & replica.seal = run & other.seal = run
    ==> begin is_completed[run] := true; end;
  end; end;
end; end;

invariant "version_has_one_seal" !(is_completed[1] & is_completed[2]);
