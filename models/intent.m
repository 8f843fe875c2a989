-- The removal of an exported and evicted version from an archive that may lock its object.
-- Two executors carry out one intent: the entry server, and a replica that takes over. Each may crash at any step,
-- and its DELETE may take effect later. Attempt 2 sends the file again, and may rely on the object.
-- The intent stands for the chosen DELETE of decision.m. Commits and reads are linearizable (see commit.m). The lock is set and released at any time.
const
  USE_INTENT: true;            -- false, as in release 0.2: the tombstone precedes the deletion
  QUERY_SEES_INTENT: true;
  READ_AFTER_INTENT: true;     -- the decision is CANCEL if the executor then reads a later attempt
  CHECK_BEFORE_CANCEL: true;   -- an intent is cancelled only if the object still exists
  CANCELLED_INTENT_COUNTS: true;  -- no later attempt relies on an object that an intent has ever covered
  REPLICAS_TAKE_OVER: true;
  CANCEL_ON_REFUSAL: true;
  LATE_DELETE: false;          -- a DELETE takes effect after a cancellation, and its executor crashes
  RESUME_ON_LOSS: true;        -- a check that then misses the object resumes the removal

type
  Executor: 0..1;

var
  has_object, is_locked, has_tombstone, has_late_delete: boolean;
  intent: enum {NONE, PENDING, CANCELLED};
  executors: array [Executor] of enum {IDLE, READING, DELETING, DELETED, CHECKING, CANCELLING, ENDED};
  attempt_2: enum {UNUSED, COMMITTED, MAY_RELY, RELIES, UPLOADS};

function is_pending(): boolean; begin return intent = PENDING & !has_tombstone; end;
function is_cancelled(): boolean;
begin return intent = CANCELLED | exists e: Executor do executors[e] = CANCELLING end; end;
function is_deletion_running(): boolean;
begin return exists e: Executor do executors[e] = DELETED end; end;

startstate begin
  has_object := true; is_locked := false; has_tombstone := false; has_late_delete := false;
  intent := NONE; clear executors; attempt_2 := UNUSED;
end;

rule "set or release the lock" has_object ==> begin is_locked := !is_locked; end;

rule "commit the intent" intent = NONE & attempt_2 = UNUSED ==> begin
  intent := PENDING; has_tombstone := !USE_INTENT; executors[0] := READING;
end;

-- The removal had read the version before attempt 2 began.
rule "commit the intent late" intent = NONE & attempt_2 != UNUSED & USE_INTENT ==> begin
  if READ_AFTER_INTENT then intent := CANCELLED; else intent := PENDING; executors[0] := READING; end;
end;

rule "a replica takes over" REPLICAS_TAKE_OVER & is_pending() & (executors[1] = IDLE | executors[1] = ENDED) ==> begin executors[1] := READING; end;

ruleset e: Executor do alias step: executors[e] do
  rule "read the version" step = READING ==> begin
    step := USE_INTENT & !is_pending() ? ENDED : DELETING;
  end;

  rule "delete by version id" step = DELETING ==> begin
    if !is_locked then has_object := false; step := DELETED; else step := CANCEL_ON_REFUSAL ? CHECKING : DELETED; end;
  end;

  rule "look for the object" step = CHECKING ==> begin step := has_object | !CHECK_BEFORE_CANCEL ? CANCELLING : DELETED; end;
  rule "commit the cancellation" step = CANCELLING ==> begin intent := CANCELLED; step := IDLE; end;
  rule "commit the tombstone" step = DELETED ==> begin has_tombstone := true; step := ENDED; end;

  -- Excluded without LATE_DELETE: the one executor that knows of the deletion crashes, although the other has
  -- already seen the object and decided to cancel.
  rule "crash" step != IDLE & step != ENDED & (LATE_DELETE | step != DELETED | !is_cancelled() | !CHECK_BEFORE_CANCEL) ==> begin
    has_late_delete := has_late_delete | step = DELETING; step := IDLE;
  end;
end; end;

rule "apply the DELETE of a crashed executor" has_late_delete ==> begin
  has_late_delete := false;
  if !is_locked & (LATE_DELETE | !is_cancelled() | attempt_2 = RELIES) then has_object := false; end;
end;

rule "a check finds no object" RESUME_ON_LOSS & intent = CANCELLED & !has_object & !has_tombstone ==> begin intent := PENDING; end;

rule "commit attempt 2" attempt_2 = UNUSED ==> begin attempt_2 := COMMITTED; end;

rule "attempt 2: read the version" attempt_2 = COMMITTED ==> begin
  attempt_2 := !has_tombstone & (intent = NONE | intent = CANCELLED & !CANCELLED_INTENT_COUNTS) ? MAY_RELY : UPLOADS;
end;

rule "attempt 2: check the object" attempt_2 = MAY_RELY ==> begin attempt_2 := has_object ? RELIES : UPLOADS; end;

invariant "saved_bytes_survive" attempt_2 = RELIES -> has_object;

invariant "locked_version_stays" has_tombstone -> !has_object;

-- A query answers "absent" after the tombstone, and "unavailable" during the intent. Otherwise it reads the object,
-- and that read is a check.
invariant "listed_version_is_readable"
  has_object | has_tombstone | QUERY_SEES_INTENT & is_pending() | intent = CANCELLED & (is_deletion_running() | LATE_DELETE);

liveness "intent_ends" !is_pending();

liveness "deleted_version_ends" has_object | has_tombstone;
