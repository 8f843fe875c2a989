#include "upload/server/deferred_opens.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace haul::upload {

template <typename Body>
bool DeferredOpens::add_message(SessionId id, const Body& body) {
  if (messages_.size() == kMaxMessageCount) return false;
  Message message{id, body.handle, 0, body};
  if (const Message* first = find_open(body.handle)) {
    message.priority = first->priority;
  } else {
    message.priority = std::get<Open>(message.body).priority;
  }
  messages_.push_back(std::move(message));
  return true;
}

template bool DeferredOpens::add_message(SessionId, const Open&);
template bool DeferredOpens::add_message(SessionId, const AssignOrdinal&);
template bool DeferredOpens::add_message(SessionId, const SealUpload&);

void DeferredOpens::remove_handle(Handle handle) {
  std::erase_if(messages_, [handle](const Message& message) { return message.handle == handle; });
}

void DeferredOpens::remove_session(SessionId id) {
  std::erase_if(messages_, [id](const Message& message) { return message.session_id == id; });
}

std::vector<DeferredOpens::Message> DeferredOpens::take_messages(std::uint32_t min_priority) {
  if (min_priority == 0) return std::exchange(messages_, {});
  const auto taken = std::ranges::stable_partition(
      messages_,
      [min_priority](const Message& message) { return message.priority < min_priority; });
  std::vector<Message> messages(std::move_iterator(taken.begin()), std::move_iterator(taken.end()));
  messages_.erase(taken.begin(), taken.end());
  return messages;
}

std::size_t DeferredOpens::count_handles() const {
  return std::ranges::count_if(
      messages_, [this](const Message& message) { return find_open(message.handle) == &message; });
}

std::optional<Priority> DeferredOpens::find_highest_priority() const {
  if (messages_.empty()) return std::nullopt;
  return std::ranges::max_element(messages_, {}, &Message::priority)->priority;
}

bool DeferredOpens::has_large_upload() const {
  return std::ranges::any_of(messages_, [](const Message& message) {
    const Open* open = std::get_if<Open>(&message.body);
    return open != nullptr && get_remaining_size(*open) > kMaxSmallUploadSize;
  });
}

const DeferredOpens::Message* DeferredOpens::find_open(Handle handle) const {
  const auto message = std::ranges::find(messages_, handle, &Message::handle);
  return message == messages_.end() ? nullptr : &*message;
}

}  // namespace haul::upload
