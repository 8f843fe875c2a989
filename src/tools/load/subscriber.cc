#include "tools/load/subscriber.h"

namespace haul::load {

Subscriber::Subscriber(upload::ClientDriver& driver, upload::ClientConfig config)
    : driver_(driver),
      config_(std::move(config)),
      trial_({}, [this](const control::RemoteSettings&) {
        open_channel();
        return Expected<>();
      }) {
  open_channel();
}

void Subscriber::open_channel() {
  channel_.emplace(driver_, config_,
                   control::Channel::Handlers{std::bind_front(&Subscriber::send_subscription, this),
                                              std::bind_front(&Subscriber::handle_message, this)},
                   TimePoint{});
  channel_->set_links({{0, control::LinkCost::kMetered}});
}

void Subscriber::send_subscription() {
  upload::Subscribe subscription;
  for (const upload::DocumentReport& report : trial_.list_reports())
    subscription.held.push_back(report.document);
  channel_->send_message(subscription);
  sent_report_.reset();
}

Expected<> Subscriber::handle_message(const upload::ServerMessage& message) {
  const auto* part = std::get_if<upload::DocumentPart>(&message);
  if (part == nullptr) return {};
  const auto document = assembler_.add_part(*part);
  HAUL_TRY(document);
  if (*document) trial_.add_document(**document);
  return {};
}

void Subscriber::process(TimePoint now) {
  if (now < get_next_deadline()) return;
  channel_->process(now);
  trial_.update(now, is_connected(), /*may_start=*/true);
  const upload::TruckReport report{.agent_version = "load", .documents = trial_.list_reports()};
  if (is_connected() && std::exchange(sent_report_, report) != report)
    channel_->send_message(report);
}

}  // namespace haul::load
