-- One upload striped over two connections, with credits and changes of the reassembler.
-- A connection holds one range and one receipt in flight. A replaced reassembler keeps running.
const
  RANGE_COUNT: 3;
  CREDIT: 1;                       -- ranges that a reassembler buffers beyond the next one
  REASSEMBLER_COUNT: 2;
  DISCARD_BEYOND_CREDIT: true;     -- false: the server stops reading that connection
  RECEIPT_ONLY_IF_KEPT: true;      -- false: a receipt counts the bytes read from the connection
  REJECT_DISCARDED: true;          -- a discarded range is answered `Rejected` and becomes unsent
  REISSUE_OVERDUE: false;          -- the alternative: a timeout per range
  REISSUE_ON_CLOSE: true;          -- a connection's unanswered ranges become unsent when it ends
  VOID_RECEIPTS_ON_CHANGE: true;
  VOID_IN_FLIGHT_ON_CHANGE: true;
  IGNORE_LATE_RECEIPTS: true;      -- those of the previous reassembler that arrive after the change
  OPENED_NAMES_REASSEMBLER: true;  -- false: the truck notices only a change of the server

type
  Range: 1..RANGE_COUNT;
  Offset: 0..RANGE_COUNT;  -- in ranges; as a message, 0 is none
  Reassembler: 1..REASSEMBLER_COUNT;
  Connection: scalarset(2);

var
  ranges: array [Range] of enum {UNSENT, IN_FLIGHT, RECEIVED};
  connections: array [Connection] of record reassembler: Reassembler; data, receipt: Offset; is_rejection: boolean; end;
  reassemblers: array [Reassembler] of record prefix: Offset; is_buffered: array [Range] of boolean; end;
  active: Reassembler;
  committed: Offset;
  is_network_stable: boolean;  -- final, so that no lost connection can end a deadlock

startstate begin
  clear ranges; clear connections; clear reassemblers; active := 1; committed := 0; is_network_stable := false;
end;

ruleset c: Connection do alias connection: connections[c] do
  ruleset r: Range do
    rule "send the lowest unassigned range"
      connection.reassembler = active & connection.data = 0 & ranges[r] = UNSENT
      & forall q: Range do q < r -> ranges[q] != UNSENT end
    ==> begin connection.data := r; ranges[r] := IN_FLIGHT; end;
  end;

  rule "read a range" connection.data != 0 & connection.receipt = 0 ==> begin
    alias reassembler: reassemblers[connection.reassembler] do
      if connection.data <= reassembler.prefix + 1 + CREDIT then
        reassembler.is_buffered[connection.data] := connection.data > reassembler.prefix;
        connection.receipt := connection.data;
      elsif !DISCARD_BEYOND_CREDIT then return;
      elsif !RECEIPT_ONLY_IF_KEPT then connection.receipt := connection.data;
      elsif REJECT_DISCARDED then connection.receipt := connection.data; connection.is_rejection := true;
      end;
      connection.data := 0;
      while reassembler.prefix < RANGE_COUNT & reassembler.is_buffered[reassembler.prefix + 1] do
        reassembler.prefix := reassembler.prefix + 1; reassembler.is_buffered[reassembler.prefix] := false;
      end;
    end;
  end;

  rule "receive a receipt" connection.receipt != 0 ==> begin
    if connection.reassembler = active | !IGNORE_LATE_RECEIPTS then
      ranges[connection.receipt] := connection.is_rejection ? UNSENT : RECEIVED;
    end;
    connection.receipt := 0; connection.is_rejection := false;
  end;

  rule "lose the connection and attach a new one" !is_network_stable & connection.reassembler = active ==> begin
    for r: Range do
      if REISSUE_ON_CLOSE & ranges[r] = IN_FLIGHT & (r = connection.data | r = connection.receipt) then ranges[r] := UNSENT; end;
    end;
    clear connection; connection.reassembler := active;
  end;

  rule "attach to the active reassembler" connection.reassembler != active ==> begin
    clear connection; connection.reassembler := active;
  end;

  -- On the same server, the reassembler is new after a restart or after its memory was reclaimed.
  ruleset is_same_server: boolean do
    rule "reconnect to a new reassembler" active < REASSEMBLER_COUNT ==> begin
      active := active + 1; reassemblers[active].prefix := committed;
      clear connection; connection.reassembler := active;
      if VOID_RECEIPTS_ON_CHANGE & (OPENED_NAMES_REASSEMBLER | !is_same_server) then
        for r: Range do
          if r > committed & (ranges[r] = RECEIVED | VOID_IN_FLIGHT_ON_CHANGE) then ranges[r] := UNSENT; end;
        end;
      end;
    end;
  end;
end; end;

ruleset r: Range do
  rule "time out" REISSUE_OVERDUE & ranges[r] = IN_FLIGHT ==> begin ranges[r] := UNSENT; end;
end;

rule "stop losing connections" true ==> begin is_network_stable := true; end;
rule "commit" exists i: Reassembler do reassemblers[i].prefix > committed end ==> begin committed := committed + 1; end;

liveness "upload_can_finish" committed = RANGE_COUNT;
