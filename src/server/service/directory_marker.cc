#include "server/service/directory_marker.h"

#include <sys/stat.h>

#include "base/file.h"
#include "base/tagged_codec.h"
#include "server/storage/format_file.h"

namespace haul::server {
namespace {

constexpr std::size_t kMaxMarkerSize = 8 * kKibibyte;
constexpr std::size_t kPathDigestSize = 8;

// The highest directory on the same device, so a bind mount within one file system does not count.
std::string find_mount_point(const std::filesystem::path& directory) {
  const auto get_device = [](const std::filesystem::path& path) {
    struct stat status {};
    return ::stat(path.c_str(), &status) == 0 ? status.st_dev : 0;
  };
  std::error_code error;
  std::filesystem::path path = std::filesystem::canonical(directory, error);
  while (path.has_relative_path() && get_device(path.parent_path()) == get_device(path)) {
    path = path.parent_path();
  }
  return path;
}

}  // namespace

Expected<DirectoryMarker> DirectoryMarker::load(const std::filesystem::path& state_directory,
                                                const std::filesystem::path& data_directory,
                                                FileSystem& file_system) {
  DirectoryMarker marker;
  std::error_code error;
  marker.data_directory_ =
      (std::filesystem::absolute(data_directory, error) / "").lexically_normal().parent_path();
  const Sha256Digest digest = compute_sha256(to_bytes(marker.data_directory_.native()));
  marker.path_ =
      state_directory / (".data-directory-" + to_hex(Bytes(digest).first(kPathDigestSize)));
  marker.actual_ = {
      storage::read_format_file(file_system).value_or(storage::DirectoryFormat()).store_id,
      find_mount_point(data_directory)};
  const Expected<std::string> text = read_file(marker.path_, kMaxMarkerSize);
  if (!text && text.error().cause == ErrorCause::kNotFound) return marker;
  HAUL_TRY(text);
  const std::optional<Content> content = decode_tagged<Content>(to_bytes(*text));
  if (!content) {
    return make_error(ErrorCause::kDamaged,
                      "{} is malformed; delete it if {} has this server's data",
                      marker.path_.native(), marker.data_directory_.native());
  }
  marker.recorded_ = *content;
  return marker;
}

std::optional<Error> DirectoryMarker::find_mismatch(bool is_single_server) const {
  if (recorded_.store_id == 0) return std::nullopt;
  // The mount may hide the directory from which the disk was copied, with the same store id.
  if (recorded_.mount_point != actual_.mount_point &&
      find_mount_point(recorded_.mount_point) != recorded_.mount_point) {
    return Error{
        ErrorCause::kUnavailable,
        describe_fault(fmt::format("was on {}, which is not mounted", recorded_.mount_point))};
  }
  if (actual_.store_id == 0 || actual_.store_id == recorded_.store_id ||
      actual_.store_id == recorded_.replacement_store_id || !is_single_server)
    return std::nullopt;
  return Error{ErrorCause::kUnavailable,
               describe_fault("holds another store than at the last start")};
}

std::optional<catalog::ClusterId> DirectoryMarker::get_cluster_id() const {
  return recorded_.store_id == actual_.store_id ? std::nullopt : recorded_.cluster_id;
}

std::string DirectoryMarker::describe_loss() const {
  return describe_fault("was deleted or replaced, so earlier files are unknown");
}

std::string DirectoryMarker::describe_fault(std::string_view fault) const {
  return fmt::format("data directory {} {}; restore it, or accept it with `rm {}`, and restart",
                     data_directory_.native(), fault, path_.native());
}

Expected<> DirectoryMarker::save_marker(std::uint64_t store_id,
                                        const std::optional<catalog::ClusterId>& cluster_id) const {
  Content content{store_id, actual_.mount_point, cluster_id};
  if (get_cluster_id() && get_cluster_id() != cluster_id) {
    content = {recorded_.store_id, actual_.mount_point, recorded_.cluster_id, store_id};
  }
  if (content == recorded_) return {};
  return write_file_atomically(path_, to_string_view(encode_tagged(content)));
}

}  // namespace haul::server
