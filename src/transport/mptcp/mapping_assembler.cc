#include "transport/mptcp/mapping_assembler.h"

#include "transport/wire/checksum.h"

namespace haul::mptcp {
namespace {

// Charged for each node, so that one-byte segments cannot evade the memory limit.
constexpr std::ptrdiff_t kNodeSize = 128;

}  // namespace

bool Mapping::matches_checksum(const Key& sender_key, std::uint16_t payload_sum) const {
  const std::uint16_t expected = wire::compute_dss_checksum(
      sender_key.get_data_sequence(data_offset), static_cast<std::uint32_t>(subflow_range.begin),
      subflow_range.size() + (has_data_fin ? 1 : 0), payload_sum);
  // 0x0000 and 0xffff are the same one's-complement value.
  return expected % 0xffff == checksum % 0xffff;
}

MappingAssembler::MappingIterator MappingAssembler::find_first_mapping_after(
    std::uint64_t subflow_offset) {
  return mappings_.upper_bound(subflow_offset);
}

bool MappingAssembler::add_mapping(const Mapping& mapping) {
  const auto next = find_first_mapping_after(mapping.subflow_range.begin);
  if (next != mappings_.end() && next->second.subflow_range.overlaps(mapping.subflow_range)) {
    // Linux repeats its last mapping with a DATA_FIN added, so that flag is not compared.
    return next->second.subflow_range == mapping.subflow_range &&
           next->second.data_offset == mapping.data_offset;
  }
  mappings_.emplace_hint(next, mapping.subflow_range.end, mapping);
  add_charge(kNodeSize);
  return true;
}

void MappingAssembler::add_data(std::uint64_t subflow_offset, Bytes data) {
  held_.add({subflow_offset, subflow_offset + data.size()});
  insert_piece(subflow_offset, data);
}

std::optional<AssembledMapping> MappingAssembler::take_complete_mapping(tcp::Range range) {
  for (auto entry = find_first_mapping_after(range.begin);
       entry != mappings_.end() && entry->second.subflow_range.begin < range.end; ++entry) {
    if (!held_.contains(entry->second.subflow_range)) continue;
    AssembledMapping result{.mapping = entry->second};
    result.data.reserve(result.mapping.subflow_range.size());
    remove_data(result.mapping.subflow_range, &result.data);
    mappings_.erase(entry);
    add_charge(-kNodeSize);
    return result;
  }
  return std::nullopt;
}

void MappingAssembler::discard_below(std::uint64_t subflow_offset) {
  remove_data({0, subflow_offset}, nullptr);
  while (!mappings_.empty() && mappings_.begin()->first <= subflow_offset) {
    mappings_.erase(mappings_.begin());
    add_charge(-kNodeSize);
  }
}

void MappingAssembler::remove_data(tcp::Range range, Buffer* output) {
  held_.remove(range);
  auto next = pieces_.upper_bound(range.begin);
  if (next != pieces_.begin()) --next;
  while (next != pieces_.end() && next->first < range.end) {
    const auto piece = next++;
    const tcp::Range piece_range{piece->first, piece->first + piece->second.size()};
    if (!piece_range.overlaps(range)) continue;
    const Buffer data = std::move(piece->second);
    pieces_.erase(piece);
    add_charge(-kNodeSize - std::ssize(data));
    const std::size_t begin = std::max(range.begin, piece_range.begin) - piece_range.begin;
    const std::size_t end = std::min(range.end, piece_range.end) - piece_range.begin;
    if (output != nullptr) output->insert(output->end(), data.data() + begin, data.data() + end);
    insert_piece(piece_range.begin, Bytes(data).first(begin));
    insert_piece(piece_range.begin + end, Bytes(data).subspan(end));
  }
}

void MappingAssembler::insert_piece(std::uint64_t subflow_offset, Bytes data) {
  if (data.empty()) return;
  pieces_.emplace(subflow_offset, Buffer(data.begin(), data.end()));
  add_charge(kNodeSize + std::ssize(data));
}

void MappingAssembler::add_charge(std::ptrdiff_t size) {
  charged_size_ += size;
  budget_.used += size;
}

}  // namespace haul::mptcp
