#include "server/storage/file_names.h"

#include <algorithm>
#include <charconv>

namespace haul::storage {

std::string make_file_name(std::string_view prefix, std::uint64_t number) {
  return fmt::format("{}{:010}", prefix, number);
}

std::vector<std::uint64_t> find_file_numbers(const std::vector<std::string>& names,
                                             std::string_view prefix) {
  std::vector<std::uint64_t> numbers;
  for (const std::string& name : names) {
    if (!name.starts_with(prefix)) continue;
    std::uint64_t number = 0;
    std::from_chars(name.data() + prefix.size(), name.data() + name.size(), number);
    if (name == make_file_name(prefix, number)) numbers.push_back(number);
  }
  std::ranges::sort(numbers);
  return numbers;
}

Expected<std::shared_ptr<File>> write_file_atomically(
    FileSystem& file_system, const std::string& name,
    const std::function<Expected<>(File&)>& write_content) {
  const std::string temporary_name = name + std::string(kTemporarySuffix);
  auto file = file_system.create_file(temporary_name);
  HAUL_TRY(file);
  const Expected<> result =
      write_content(**file)
          .and_then([&] { return (*file)->sync(); })
          .and_then([&] { return file_system.rename_file(temporary_name, name); })
          .and_then([&] { return file_system.sync_directory(); });
  if (!result) file_system.remove_file(temporary_name);
  HAUL_TRY(result);
  return file;
}

}  // namespace haul::storage
