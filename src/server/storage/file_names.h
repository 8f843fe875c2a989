// The names in a data directory.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/disk.h"

namespace haul::storage {

inline constexpr std::string_view kFormatFileName = "index-format";
inline constexpr std::string_view kSequenceFileName = "index-sequence";
inline constexpr std::string_view kReserveFileName = "reserve";
inline constexpr std::string_view kJournalPrefix = "index-journal-";
inline constexpr std::string_view kTablePrefix = "index-table-";
inline constexpr std::string_view kSegmentPrefix = "data-";
inline constexpr std::string_view kTemporarySuffix = ".tmp";

std::string make_file_name(std::string_view prefix, std::uint64_t number);
// The numbers of the `names` that make_file_name() produces for `prefix`, ascending.
std::vector<std::uint64_t> find_file_numbers(const std::vector<std::string>& names,
                                             std::string_view prefix);

// Lets `write_content` fill a temporary file, which then durably replaces `name`.
Expected<std::shared_ptr<File>> write_file_atomically(
    FileSystem& file_system, const std::string& name,
    const std::function<Expected<>(File&)>& write_content);

}  // namespace haul::storage
