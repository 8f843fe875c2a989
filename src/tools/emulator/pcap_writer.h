// Writes raw IP packets in the pcap format, with nanosecond timestamps.
#pragma once

#include <filesystem>
#include <fstream>

#include "base/bytes.h"
#include "base/error.h"
#include "base/time.h"

namespace haul::emulator {

class PcapWriter {
 public:
  // Creates or truncates the file. Fails with ErrorCause::kInvalidArgument.
  static Expected<PcapWriter> open(const std::filesystem::path& path);

  void write_packet(Duration time, Bytes packet);
  // Reports the failure of any earlier write.
  Expected<> close();

 private:
  explicit PcapWriter(const std::filesystem::path& path)
      : path_(path), file_(path, std::ios::binary) {}
  void write_words(std::initializer_list<std::uint32_t> words);

  std::filesystem::path path_;
  std::ofstream file_;
};

}  // namespace haul::emulator
