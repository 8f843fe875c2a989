// An agent's idle connection, which receives orders.
#pragma once

#include "truck/control/channel.h"
#include "truck/control/settings_trial.h"

namespace haul::load {

// As an agent does, it tries each configuration on a new connection and reports the result. It
// changes no setting, and ignores requests.
class Subscriber final : public Task {
 public:
  // `driver` must outlive it.
  Subscriber(upload::ClientDriver& driver, upload::ClientConfig config);

  [[nodiscard]] bool is_connected() const { return channel_->get_connection() != nullptr; }

  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override {
    return channel_->get_next_deadline();
  }

 private:
  void open_channel();
  void send_subscription();
  Expected<> handle_message(const upload::ServerMessage& message);

  upload::ClientDriver& driver_;
  upload::ClientConfig config_;
  control::SettingsTrial trial_;
  std::optional<control::Channel> channel_;
  upload::DocumentAssembler assembler_;
  std::optional<upload::TruckReport> sent_report_;
};

}  // namespace haul::load
