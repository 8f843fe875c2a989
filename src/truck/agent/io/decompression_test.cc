#include "truck/agent/io/decompression.h"

#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <gtest/gtest.h>

#include "truck/agent/io/descriptor_path.h"
#include "truck/agent/io/testing/temporary_spool.h"

namespace haul::agent {
namespace {

// Two streams: 600,000 times "a", and "end".
constexpr const char* kBzip2Hex =
    "425a6839314159265359c4cb18d40004980101a00000040008200030cc0529a60a236214478bb9229c28486265"
    "8c6a00425a6839314159265359b2c53b91000000810006012000219819846177245385090b2c53b910";

std::optional<std::string> decompress_bzip2(const std::string& content, std::uint64_t max_size) {
  const TemporarySpool spool;
  spool.write_file("copy.bz2", content);
  const std::filesystem::path path = spool.directory / "copy.bz2";
  const FileDescriptor input(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  const FileDescriptor output = decompress_file(input, path, spool.directory, max_size);
  if (!output.is_valid()) return std::nullopt;
  return read_file(get_descriptor_path(output.get()), kMebibyte).value();
}

TEST(DecompressionTest, Bzip2FileHasAllOfItsStreams) {
  EXPECT_TRUE(decompress_bzip2(absl::HexStringToBytes(kBzip2Hex), kMebibyte) ==
              std::string(600'000, 'a') + "end");
}

TEST(DecompressionTest, TruncatedDamagedOrOversizedBzip2FileIsRefused) {
  std::string content = absl::HexStringToBytes(kBzip2Hex);
  EXPECT_FALSE(decompress_bzip2(content, 600'000));
  EXPECT_FALSE(decompress_bzip2(content.substr(0, content.size() - 1), kMebibyte));
  content[12] ^= 1;
  EXPECT_FALSE(decompress_bzip2(content, kMebibyte));
}

}  // namespace
}  // namespace haul::agent
