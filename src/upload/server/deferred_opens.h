// The messages of the handles that a pool opens while it is not admitted, until it is.
#pragma once

#include <algorithm>
#include <optional>
#include <variant>
#include <vector>

#include "upload/server/session_messages.h"

namespace haul::upload {

// Such an upload waits for no pool that has a larger one, and fits into its pool's share.
inline constexpr std::uint64_t kMaxSmallUploadSize = 256 * kKibibyte;

[[nodiscard]] inline std::uint64_t get_remaining_size(const Open& open) {
  return open.expected_size - std::min(open.expected_size, open.known_committed_offset);
}

class DeferredOpens {
 public:
  struct Message {
    SessionId session_id = 0;
    Handle handle = 0;
    Priority priority = 0;  // Of the handle's first Open.
    std::variant<Open, AssignOrdinal, SealUpload> body;
  };

  // Three messages for each handle of a truck that does not know its credit yet, on two
  // connections.
  static constexpr std::size_t kMaxMessageCount = 3 * (kInitialOpenCredit + 1) * 2;

  // Returns false if the message is beyond kMaxMessageCount. Precondition: it is an Open, or its
  // handle is deferred.
  template <typename Body>
  bool add_message(SessionId id, const Body& body);
  void remove_handle(Handle handle);
  // The truck repeats them on another connection.
  void remove_session(SessionId id);
  // Removes and returns the messages of the handles with at least `min_priority`, in their order.
  std::vector<Message> take_messages(std::uint32_t min_priority);

  [[nodiscard]] bool has_handle(Handle handle) const { return find_open(handle) != nullptr; }
  [[nodiscard]] std::size_t count_handles() const;
  [[nodiscard]] std::optional<Priority> find_highest_priority() const;
  [[nodiscard]] bool has_large_upload() const;

 private:
  [[nodiscard]] const Message* find_open(Handle handle) const;

  std::vector<Message> messages_;
};

}  // namespace haul::upload
