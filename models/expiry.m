-- The code deletes as decision.m does, and follows the rules for keys and forgotten attempts here.
-- Attempt 1 of a file is only in a catalog segment. It expires, and its name is then forgotten.
-- Attempt 2 sends the file again at any time, and may rely on the object. A PUT, a DELETE or a write to the index may be
-- delayed without limit, and a disk from before the export may return. The index is linearizable (see segment.m).
const
  LATE_DELETE: true;                -- false: no DELETE takes effect after the name is forgotten

  READ_AFTER_MARK: true;            -- the expiry looks for later attempts after it has committed its root
  READ_LATER_SEGMENTS: true;        -- and not only in the index
  LOOK_UP_AFTER_COMMIT: true;       -- attempt 2 reads the root after its own commit
  LOOK_UP_SEGMENTS: true;           -- false: attempt 2 reads only the index
  SUFFIX_AFTER_FORGETTING: true;    -- no plain key is used once a forgotten name may have had it
  DELETE_NAMES_OWNER: false;        -- the alternative: a DELETE names the S3 version that it has checked
  KEEP_EXPIRED_ATTEMPTS: true;      -- the root identifies each expired attempt, without its name
  HORIZON_IS_ORDINAL: false;        -- true: it has only their highest ordinal, and everything below counts as expired
  CHECK_OFFERS: true;               -- a returning disk's unexported records are compared with the root
  CHECK_WRITES: true;               -- and so is each write of an unknown attempt
  SCRUB_DELETES_EXPIRED: true;      -- the scrub deletes an object whose owner has expired

type
  Key: enum {PLAIN, SUFFIXED};
  Owner: 0..2;                      -- the attempt that wrote the object; 0: no object

var
  owners: array [Key] of Owner;
  segment: enum {LIVE, MARKED, REWRITTEN, EXPIRED, FORGOTTEN};
  attempt_2: record
    step: enum {UNUSED, MAY_RELY, UPLOADING, SAVED}; key: Key; location: enum {NOWHERE, INDEX, LATER_SEGMENT};
  end;
  is_selected, has_late_put, has_late_delete, has_returned: boolean;
  delayed_file: enum {ON_OLD_DISK, KEPT, DISCARDED};  -- another name with a lower ordinal, committed and never exported

function is_attempt_2_visible(): boolean;
begin return attempt_2.location = INDEX | attempt_2.location = LATER_SEGMENT & READ_LATER_SEGMENTS; end;
function is_expired(): boolean; begin return segment = EXPIRED | segment = FORGOTTEN; end;
function is_known_expired(): boolean; begin return segment = EXPIRED | segment = FORGOTTEN & KEEP_EXPIRED_ATTEMPTS; end;

startstate begin
  clear owners; owners[PLAIN] := 1; segment := LIVE; clear attempt_2; delayed_file := ON_OLD_DISK;
  is_selected := false; has_late_put := true; has_late_delete := false; has_returned := false;
end;

rule "select the version" segment = LIVE & !is_attempt_2_visible() ==> begin is_selected := true; end;
rule "commit a root that marks the segment" segment = LIVE & is_selected ==> begin segment := MARKED; end;
rule "decide" segment = MARKED ==> begin segment := READ_AFTER_MARK & is_attempt_2_visible() ? REWRITTEN : EXPIRED; end;

rule "send a DELETE" segment = EXPIRED | SCRUB_DELETES_EXPIRED & is_known_expired() & owners[PLAIN] = 1 ==> begin
  if LATE_DELETE | segment = EXPIRED then has_late_delete := true; else owners[PLAIN] := 0; end;
end;

rule "apply the DELETE" has_late_delete ==> begin
  has_late_delete := false;
  if DELETE_NAMES_OWNER -> owners[PLAIN] = 1 then owners[PLAIN] := 0; end;
end;

rule "delete the segment" segment = EXPIRED & owners[PLAIN] != 1 & (LATE_DELETE | !has_late_delete) ==> begin
  segment := FORGOTTEN;
end;

rule "apply a late conditional PUT of attempt 1" has_late_put ==> begin
  has_late_put := false;
  if owners[PLAIN] = 0 then owners[PLAIN] := 1; end;
end;

rule "attempt 2: commit" attempt_2.location = NOWHERE ==> begin attempt_2.location := INDEX; end;

rule "attempt 2: look up the name" attempt_2.step = UNUSED & (LOOK_UP_AFTER_COMMIT -> attempt_2.location = INDEX) ==> begin
  if !LOOK_UP_SEGMENTS | segment = FORGOTTEN then
    attempt_2.step := UPLOADING; attempt_2.key := segment = FORGOTTEN & SUFFIX_AFTER_FORGETTING ? SUFFIXED : PLAIN;
  elsif segment = LIVE then
    attempt_2.step := MAY_RELY;
  else
    attempt_2.step := UPLOADING; attempt_2.key := SUFFIXED;
  end;
end;

rule "attempt 2: check the object" attempt_2.step = MAY_RELY & attempt_2.location = INDEX ==> begin
  if owners[PLAIN] = 1 then attempt_2.step := SAVED; else attempt_2.step := UPLOADING; attempt_2.key := SUFFIXED; end;
end;

rule "attempt 2: conditional PUT" attempt_2.step = UPLOADING & attempt_2.location = INDEX ==> begin
  if owners[attempt_2.key] = 0 then owners[attempt_2.key] := 2; attempt_2.step := SAVED; else attempt_2.key := SUFFIXED; end;
end;

rule "attempt 2: leave the index" attempt_2.step = SAVED ==> begin attempt_2.location := LATER_SEGMENT; end;

-- While the segment exists, its tombstone covers the attempt.
rule "store a late write of attempt 1" segment = FORGOTTEN & !(CHECK_WRITES & is_known_expired()) ==> begin
  has_returned := true;
end;

rule "the old disk offers its unexported records" delayed_file = ON_OLD_DISK ==> begin
  if segment = FORGOTTEN & !(CHECK_OFFERS & is_known_expired()) then has_returned := true; end;
  delayed_file := HORIZON_IS_ORDINAL & is_expired() ? DISCARDED : KEPT;
end;

invariant "saved_bytes_survive" attempt_2.step = SAVED -> owners[attempt_2.key] != 0;

invariant "expiry_is_final" !has_returned;

invariant "unexported_file_survives" delayed_file != DISCARDED;

liveness "expired_object_is_deleted" !is_expired() | owners[PLAIN] != 1;
