// Uploads one generation of a followed log from its capture, or the record of its gap.
#pragma once

#include "truck/agent/capture/capture_table.h"
#include "truck/agent/transfer/transfer.h"

namespace haul::agent {

// The log itself is deleted once the generation is saved, and then the capture.
class LogTransfer final : public Transfer {
 public:
  LogTransfer(SpoolContext& context, TransferObserver& observer, CaptureTable& captures,
              Generation& generation, const QueuedFile& file);
  ~LogTransfer() override;

  [[nodiscard]] const Generation* get_generation() const override { return generation_; }
  [[nodiscard]] bool is_idle() const override;
  [[nodiscard]] bool is_drained() const override;
  [[nodiscard]] bool is_held() const override;
  void refresh_deadline() override { dated_time_ns_.reset(); }
  void set_requested(bool is_requested) override;
  // The generation stays, since its capture may be the only copy.
  void fail(const Error& error) override;
  void discard_file() override;

 private:
  void inspect_file() override;
  bool admit_file() override;
  [[nodiscard]] FileCondition make_condition() const override;
  [[nodiscard]] TimePoint get_finish_time() const override;
  [[nodiscard]] upload::Rank get_rank() const override { return upload::Rank::kLive; }
  void start_removal() override;
  void handle_removal(const Expected<bool>& result) override;
  void handle_read_error(const Error& error) override;
  void replace_superseded_record() override;
  void retain_file(const Error& error) override;
  void forget_file() override;

  [[nodiscard]] std::optional<std::uint64_t> find_stored_record() const;
  void create_record(const std::string& name);
  [[nodiscard]] std::string get_record_path() const;
  void update_rule();
  // Removes the capture, and then the record unless `keeps_record`.
  void end_generation(TransferOutcome outcome, bool keeps_record = false);

  CaptureTable& captures_;
  Generation* generation_;  // Null once the transfer has an outcome.
  TimePoint start_time_;
  std::optional<std::uint64_t> start_size_;
  std::optional<std::int64_t> dated_time_ns_;  // From which the deadline was computed.
  bool has_reported_error_ = false;
};

}  // namespace haul::agent
