#include "tools/emulator/pcap_writer.h"

#include <system_error>

namespace haul::emulator {
namespace {

constexpr std::uint32_t kNanosecondMagic = 0xa1b2'3c4d;
constexpr std::uint32_t kVersion = 2 << 16 | 4;
constexpr std::uint32_t kSnapshotLength = 262'144;
constexpr std::uint32_t kRawIpLinkType = 101;

}  // namespace

Expected<PcapWriter> PcapWriter::open(const std::filesystem::path& path) {
  PcapWriter writer(path);
  if (!writer.file_) {
    return make_error(ErrorCause::kInvalidArgument, "cannot create capture file '{}': {}",
                      path.string(), std::generic_category().message(errno));
  }
  writer.write_words({kNanosecondMagic, kVersion, 0, 0, kSnapshotLength, kRawIpLinkType});
  return writer;
}

void PcapWriter::write_packet(Duration time, Bytes packet) {
  const auto size = static_cast<std::uint32_t>(packet.size());
  write_words({static_cast<std::uint32_t>(time / 1s),
               static_cast<std::uint32_t>((time % 1s).count()), size, size});
  file_ << to_string_view(packet);
}

Expected<> PcapWriter::close() {
  file_.close();
  if (file_) return {};
  return make_error(ErrorCause::kFailed, "cannot write capture file '{}': {}", path_.string(),
                    std::generic_category().message(errno));
}

void PcapWriter::write_words(std::initializer_list<std::uint32_t> words) {
  for (const std::uint32_t word : words) {
    std::array<std::uint8_t, sizeof(word)> bytes{};
    store_big_endian(bytes.data(), word);
    file_ << to_string_view(bytes);
  }
}

}  // namespace haul::emulator
