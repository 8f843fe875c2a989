#include "server/service/clock_history_service.h"

#include "os/runtime/boot_clock.h"

namespace haul::server {
namespace {

constexpr Duration kReadingInterval = 200ms;

}  // namespace

ClockHistoryService::ClockHistoryService(runtime::EventLoop& loop, const Backend& backend,
                                         DocumentService& documents, const std::string& server_name)
    : backend_(backend),
      documents_(documents),
      history_(server_name, runtime::read_boot_id(), runtime::read_uptime()),
      task_(loop.add_task(*this)) {}

void ClockHistoryService::process(TimePoint now) {
  if (now >= next_reading_time_ && record_reading()) next_reading_time_ = now + kReadingInterval;
}

std::optional<tls::UnixTime> ClockHistoryService::record_reading() {
  const std::optional<tls::UnixTime> time = backend_.estimate_save_time();
  if (!time) return std::nullopt;
  fleet::DocumentStore& store = documents_.get_store();
  auto document = history_.record_reading(store.get_table(), *time * 1s, runtime::read_uptime(),
                                          backend_.has_clock_majority());
  // A full table refuses it, and the next reading repeats it.
  if (document && store.merge_document(std::move(*document)))
    documents_.get_replicator().announce_changes();
  return time;
}

void ClockHistoryService::read_status(catalog::Callback<admin::ClockStatus> callback) {
  // The time is read first, so that the answer has every step that precedes it.
  const std::optional<tls::UnixTime> time = record_reading();
  if (!time) {
    return callback(make_error(ErrorCause::kUnavailable,
                               "this server is not ready; `haul status` shows the cause"));
  }
  // In a tie the later clock dates versions, but only the earlier may age them.
  const tls::UnixTime earliest_time = std::min(*time, backend_.estimate_lower_median_time());
  documents_.get_replicator().read_documents(
      std::string(fleet::kClockHistoryPrefix),
      [this, earliest_time, callback = std::move(callback)](const Expected<>& result) {
        callback(result.map([&] {
          return admin::ClockStatus{earliest_time,
                                    fleet::list_clock_steps(documents_.get_store().get_table())};
        }));
      });
}

}  // namespace haul::server
