#include "tools/load/subscriber.h"

namespace haul::load {

Subscriber::Subscriber(upload::ClientDriver& driver, upload::ClientConfig config, bool subscribes)
    : driver_(driver),
      config_(std::move(config)),
      subscribes_(subscribes),
      trial_({}, [this](const control::RemoteSettings&) {
        open_channel();
        return Expected<>();
      }) {
  open_channel();
}

void Subscriber::open_channel() {
  channel_.emplace(driver_, config_,
                   control::Channel::Handlers{std::bind_front(&Subscriber::send_requests, this),
                                              std::bind_front(&Subscriber::handle_message, this)},
                   TimePoint{});
  channel_->set_links({{0, control::LinkCost::kMetered}});
}

void Subscriber::reserve_epoch(std::uint64_t recorded_epoch, EpochHandler handler) {
  reservation_ = {/*handle=*/1, recorded_epoch};
  epoch_handler_ = std::move(handler);
}

void Subscriber::send_requests() {
  if (reservation_) channel_->send_message(*reservation_);
  if (!subscribes_) return;
  upload::Subscribe subscription;
  for (const upload::DocumentReport& report : trial_.list_reports())
    subscription.held.push_back(report.document);
  channel_->send_message(subscription);
  sent_report_.reset();
}

Expected<> Subscriber::handle_message(const upload::ServerMessage& message) {
  if (const auto* reply = std::get_if<upload::UploadReply>(&message); reply && reservation_) {
    reservation_.reset();
    if (const auto* reserved = std::get_if<upload::Reserved>(reply))
      epoch_handler_(reserved->ordinal);
  }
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
  if (!subscribes_) {
    if (!reservation_) channel_.reset();
    return;
  }
  trial_.update(now, is_connected(), /*may_start=*/true);
  const upload::TruckReport report{.agent_version = "load", .documents = trial_.list_reports()};
  if (is_connected() && std::exchange(sent_report_, report) != report)
    channel_->send_message(report);
}

}  // namespace haul::load
