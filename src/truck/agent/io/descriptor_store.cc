#include "truck/agent/io/descriptor_store.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <cstring>
#include <random>

namespace haul::agent {
namespace {

constexpr int kFirstInheritedDescriptor = 3;
constexpr std::string_view kNamePrefix = "log-";
constexpr std::string_view kCaptureMark = "captured";
constexpr std::size_t kMaxDescriptionSize = 16 * kKibibyte;

std::string read_variable(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : value;
}

FileDescriptor connect_socket(const std::string& path) {
  sockaddr_un address{.sun_family = AF_UNIX};
  if (path.empty() || path.size() >= sizeof(address.sun_path)) return {};
  std::ranges::copy(path, address.sun_path);
  if (path.front() == '@') address.sun_path[0] = '\0';
  FileDescriptor socket(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  if (::connect(socket.get(), reinterpret_cast<const sockaddr*>(&address),
                offsetof(sockaddr_un, sun_path) + path.size()) != 0) {
    return {};
  }
  return socket;
}

// Each field ends with NUL, so that one write replaces a longer description. Only release 0.2 uses
// the first.
std::string format_description(const OpenLog& log) {
  return fmt::format("0{0}{1}{0}{2}{0}{3}{0}", '\0', log.name, log.path,
                     log.has_capture ? kCaptureMark : "");
}

bool write_description(const FileDescriptor& file, const std::string& description) {
  return ::pwrite(file.get(), description.data(), description.size(), 0) == std::ssize(description);
}

bool read_description(const FileDescriptor& file, InheritedLog& inherited) {
  std::string text(kMaxDescriptionSize, '\0');
  text.resize(std::max<ssize_t>(::pread(file.get(), text.data(), text.size(), 0), 0));
  const std::vector<std::string> fields = absl::StrSplit(text, '\0');
  if (fields.size() <= 4) return false;
  inherited.log = {.name = fields[1], .path = fields[2], .has_capture = fields[3] == kCaptureMark};
  return true;
}

}  // namespace

DescriptorStore::DescriptorStore()
    : socket_(connect_socket(read_variable("NOTIFY_SOCKET"))),
      next_number_(std::uint64_t{std::random_device()()} << 32U) {
  if (read_variable("LISTEN_PID") == std::to_string(::getpid())) adopt_descriptors();
}

void DescriptorStore::adopt_descriptors() {
  // By name: the log, which is read-only, and its description.
  std::map<std::string, std::pair<FileDescriptor, FileDescriptor>> pairs;
  const std::vector<std::string> names = absl::StrSplit(read_variable("LISTEN_FDNAMES"), ':');
  for (int descriptor = kFirstInheritedDescriptor; const std::string& name : names) {
    if (name.starts_with(kNamePrefix)) {
      const bool is_log = (::fcntl(descriptor, F_GETFL) & O_ACCMODE) == O_RDONLY;
      (is_log ? pairs[name].first : pairs[name].second) = FileDescriptor(descriptor);
    }
    ++descriptor;
  }
  for (auto& [name, files] : pairs) {
    InheritedLog inherited{std::move(files.first)};
    if (!inherited.descriptor.is_valid() || !read_description(files.second, inherited)) {
      removed_names_.push_back(name);
      continue;
    }
    entries_[inherited.descriptor.get()] = {name, std::move(files.second), "", true};
    inherited_logs_.push_back(std::move(inherited));
  }
}

std::vector<InheritedLog> DescriptorStore::take_inherited_logs() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(inherited_logs_, {});
}

void DescriptorStore::store_logs(const std::vector<OpenLog>& logs) {
  if (!socket_.is_valid()) return;
  std::map<int, std::string> descriptions;
  for (const OpenLog& log : logs)
    descriptions[log.file->get_descriptor()] = format_description(log);
  const std::scoped_lock lock(mutex_);
  std::erase_if(entries_, [&](const auto& item) {
    if (descriptions.contains(item.first) || item.second.is_inherited) return false;
    removed_names_.push_back(item.second.name);
    return true;
  });
  send_removals();
  for (const auto& [descriptor, description] : descriptions)
    store_descriptor(descriptor, description);
}

void DescriptorStore::store_log(const OpenLog& log) {
  const std::scoped_lock lock(mutex_);
  if (socket_.is_valid()) store_descriptor(log.file->get_descriptor(), format_description(log));
}

void DescriptorStore::store_descriptor(int descriptor, const std::string& description) {
  if (const auto item = entries_.find(descriptor); item != entries_.end()) {
    Entry& entry = item->second;
    entry.is_inherited = false;
    if (entry.description != description && write_description(entry.description_file, description))
      entry.description = description;
    return;
  }
  Entry entry{fmt::format("{}{:x}", kNamePrefix, next_number_++),
              FileDescriptor(::memfd_create("haul-log-description", MFD_CLOEXEC)), description};
  if (write_description(entry.description_file, description) &&
      send_message("FDSTORE=1\nFDNAME=" + entry.name,
                   std::array{descriptor, entry.description_file.get()})) {
    entries_[descriptor] = std::move(entry);
  }
}

void DescriptorStore::remove_descriptor(int descriptor) {
  const std::scoped_lock lock(mutex_);
  if (const auto node = entries_.extract(descriptor)) removed_names_.push_back(node.mapped().name);
  send_removals();
}

void DescriptorStore::retain_descriptor(int descriptor) {
  const std::scoped_lock lock(mutex_);
  entries_.erase(descriptor);
}

void DescriptorStore::send_removals() {
  while (!removed_names_.empty() &&
         send_message("FDSTOREREMOVE=1\nFDNAME=" + removed_names_.back()))
    removed_names_.pop_back();
}

bool DescriptorStore::send_message(std::string text, std::span<const int> descriptors) const {
  iovec payload{text.data(), text.size()};
  msghdr message{.msg_iov = &payload, .msg_iovlen = 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(2 * sizeof(int))> control{};
  if (!descriptors.empty()) {
    HAUL_CHECK(descriptors.size() == 2);
    message.msg_control = control.data();
    message.msg_controllen = control.size();
    auto* header = reinterpret_cast<cmsghdr*>(control.data());
    header->cmsg_len = CMSG_LEN(descriptors.size_bytes());
    header->cmsg_level = SOL_SOCKET;
    header->cmsg_type = SCM_RIGHTS;
    std::memcpy(CMSG_DATA(header), descriptors.data(), descriptors.size_bytes());
  }
  return ::sendmsg(socket_.get(), &message, MSG_NOSIGNAL) >= 0;
}

}  // namespace haul::agent
