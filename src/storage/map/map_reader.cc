#include "storage/map/map_reader.h"

#include <vector>

#include "base/log.h"
#include "storage/map/blocking_reader.h"
#include "storage/map/journal_reader.h"
#include "storage/map/mirrored_item.h"
#include "storage/map/segment_recount.h"

namespace pagepool {
namespace {

template <typename T>
Result<T> name_map_item(Result<T> result, std::string_view name) {
  if (!result) {
    result.error().message =
        fmt::format("cannot read the store's {}: {}", name, result.error().message);
  }
  return result;
}

Result<PartIndex> read_part_index(BlockingReader& reader, const StoreGeometry& geometry,
                                  const StoreRoot& root) {
  const std::size_t size_bytes = root.index_reference_count * sizeof(PartReference);
  if (size_bytes == 0 || !is_valid_item_range(geometry, root.index_address, size_bytes)) {
    return make_error(ErrorCode::kCorruption, "the root names {} references at address {}",
                      root.index_reference_count, root.index_address);
  }
  Result<PartIndex> index;
  PAGEPOOL_TRY(reader.wait_for_outcome(reader.get_reader().start_read(
      root.index_address, size_bytes, StoreReader::Copies::kMirrored, root.index_address,
      [&](const auto& buffer) {
        index = PartIndex::decode_index(buffer->get_bytes(), geometry, root);
        return index.has_value();
      })));
  return index;
}

template <typename Entry>
std::vector<PartRead<Entry>> read_parts(BlockingReader& reader, const StoreRoot& root,
                                        const PartIndex& index) {
  std::vector<PartRead<Entry>> parts;
  for (const PartReference& reference : index.get_references(Entry::kTable)) {
    parts.emplace_back(reader.get_reader(), root,
                       index.find_part(Entry::kTable, reference.get_first_key()));
  }
  reader.wait_until([&] { return std::ranges::all_of(parts, &PartRead<Entry>::has_ended); });
  return parts;
}

template <typename Entry>
Status read_table(BlockingReader& reader, const StoreRoot& root, const PartIndex& index,
                  Table<Entry>& table) {
  for (const PartRead<Entry>& part : read_parts<Entry>(reader, root, index)) {
    PAGEPOOL_TRY(name_map_item(part.get_status(), get_table_name(Entry::kTable)));
    table.put_entries(part.get_entries());
  }
  return {};
}

}  // namespace

Result<StoredMap> read_stored_map(const DataPaths& paths, const StoreGeometry& geometry,
                                  const StoreRoot& root, MapScope scope) {
  PAGEPOOL_ASSIGN(const auto reader, BlockingReader::create(paths, geometry));
  PAGEPOOL_ASSIGN(PartIndex index,
                  name_map_item(read_part_index(*reader, geometry, root), "index"));
  StoreTables tables;
  PAGEPOOL_TRY(read_table(*reader, root, index, tables.slots));
  PAGEPOOL_TRY(read_table(*reader, root, index, tables.volumes));
  PAGEPOOL_TRY(read_table(*reader, root, index, tables.terms));
  PAGEPOOL_TRY(read_table(*reader, root, index, tables.group));
  std::uint64_t after_sequence = root.sequence;
  for (const PartReference& reference : index.get_references()) {
    if (scope == MapScope::kPages || reference.get_table() != TableId::kDirectory)
      after_sequence = std::min(after_sequence, reference.covered_sequence);
  }
  PAGEPOOL_ASSIGN(Journal journal,
                  name_map_item(read_journal(*reader, geometry, root, after_sequence), "journal"));
  return StoredMap(geometry, root, std::move(index), std::move(tables), std::move(journal));
}

Status read_segment_table(const DataPaths& paths, StoredMap& map) {
  PAGEPOOL_ASSIGN(const auto reader, BlockingReader::create(paths, map.get_geometry()));
  std::optional<Table<SegmentEntry>> used_segments;
  Table<SegmentEntry> segments;
  for (const auto& part : read_parts<SegmentEntry>(*reader, map.get_root(), map.get_index())) {
    if (!part.is_damaged()) {
      PAGEPOOL_TRY(name_map_item(part.get_status(), get_table_name(TableId::kSegments)));
      segments.put_entries(part.get_entries());
      continue;
    }
    log_warning("rebuilding a part of the segment table from the map: {}",
                part.get_status().error().message);
    if (!used_segments) {
      PAGEPOOL_ASSIGN(used_segments, list_used_segments(*reader, map));
    }
    segments.put_entries(select_entries(used_segments->get_entries(),
                                        part.get_part().reference.get_first_key(),
                                        part.get_part().end_key));
  }
  map.set_segment_table(std::move(segments));
  return {};
}

Status read_leaves(const DataPaths& paths, const StoredMap& map, MapKey first_key, MapKey end_key,
                   const std::function<Status(const Leaf&)>& visit) {
  PAGEPOOL_ASSIGN(const auto reader, BlockingReader::create(paths, map.get_geometry()));
  return reader->visit_batches(map, first_key, end_key,
                               [&](const LeafBatch&, const LeafSet& leaves) -> Status {
                                 for (const auto& leaf : leaves.get_leaves())
                                   PAGEPOOL_TRY(visit(*leaf));
                                 return {};
                               });
}

}  // namespace pagepool
