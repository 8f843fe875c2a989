// An agent's idle connection, which receives orders.
#pragma once

#include "truck/control/channel.h"
#include "truck/control/settings_trial.h"

namespace haul::load {

// As an agent does, it tries each configuration on a new connection and reports the result. It
// changes no setting, and ignores requests.
class Subscriber final : public Task {
 public:
  using EpochHandler = std::function<void(upload::Ordinal ordinal)>;

  // `driver` must outlive it. Unless `subscribes`, the connection only serves reserve_epoch().
  Subscriber(upload::ClientDriver& driver, upload::ClientConfig config, bool subscribes);

  // Precondition: process() has not been called. `handler` is not called after a refusal.
  void reserve_epoch(std::uint64_t recorded_epoch, EpochHandler handler);
  // The server has accepted the connection and answered the reservation.
  [[nodiscard]] bool is_ready() const { return !reservation_ && (!channel_ || is_connected()); }

  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override {
    return channel_ ? channel_->get_next_deadline() : kNever;
  }

 private:
  [[nodiscard]] bool is_connected() const { return channel_->get_connection() != nullptr; }
  void open_channel();
  void send_requests();
  Expected<> handle_message(const upload::ServerMessage& message);

  upload::ClientDriver& driver_;
  upload::ClientConfig config_;
  bool subscribes_;
  std::optional<upload::ReserveOrdinal> reservation_;  // Unanswered.
  EpochHandler epoch_handler_;
  control::SettingsTrial trial_;
  std::optional<control::Channel> channel_;
  upload::DocumentAssembler assembler_;
  std::optional<upload::TruckReport> sent_report_;
};

}  // namespace haul::load
