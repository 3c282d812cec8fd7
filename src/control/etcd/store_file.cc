#include "control/etcd/store_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstring>

#include "base/error.h"

namespace seamgrid {
namespace {

struct PageHeader {
  uint64_t id;
  uint16_t kind;
  uint16_t count;
  uint32_t further_pages;
};
enum PageKind : uint8_t { kBranch = 1, kLeaf = 2 };

/// The first two pages have one each, and are written in turn.
struct Meta {
  uint32_t magic, format, page_size, flags;
  uint64_t root, sequence, free_list, pages, transaction, checksum;
};

// Each `offset` is that of the key, from the element's own start.
struct BranchElement {
  uint32_t offset, key_size;
  uint64_t child;
};
struct LeafElement {
  uint32_t flags, offset, key_size, value_size;
};

/// A small bucket has no `root`, and its only page follows this.
struct BucketHeader {
  uint64_t root, sequence;
};

std::string_view part_of(std::string_view bytes, uint64_t offset, uint64_t size) {
  if (offset > bytes.size() || size > bytes.size() - offset) throw Error("a page of etcd's store is damaged");
  return bytes.substr(offset, size);
}

template <class T>
T struct_at(std::string_view bytes, uint64_t offset) {
  T value;
  std::memcpy(&value, part_of(bytes, offset, sizeof value).data(), sizeof value);
  return value;
}

bool is_whole(const Meta& meta) {
  uint64_t fnv = 0xcbf29ce484222325;
  for (const uint8_t byte : ByteView(reinterpret_cast<const uint8_t*>(&meta), offsetof(Meta, checksum)))
    fnv = (fnv ^ byte) * 0x100000001b3;
  return meta.magic == 0xed0cdaed && meta.format == 2 && meta.checksum == fnv && meta.page_size != 0;
}

}  // namespace

StoreFile::StoreFile(const Path& path)
    : path_(path), file_(open_file(path, O_RDONLY)), size_(std::filesystem::file_size(path)) {
  const auto meta_at = [&](uint64_t offset) {
    return struct_at<Meta>(read(offset + sizeof(PageHeader), sizeof(Meta)), 0);
  };
  Meta meta = meta_at(0);
  const Meta second = meta_at(is_whole(meta) ? meta.page_size : sysconf(_SC_PAGESIZE));
  if (!is_whole(meta) || (is_whole(second) && second.transaction > meta.transaction)) meta = second;
  if (!is_whole(meta)) throw Error("{} is damaged, or has an unknown format", path.string());
  page_size_ = meta.page_size;
  root_ = meta.root;
}

std::string StoreFile::read(uint64_t offset, uint64_t size) const {
  if (offset > size_ || size > size_ - offset) throw Error("{} is cut short", path_.string());
  std::string bytes(size, '\0');
  if (pread(file_.get(), bytes.data(), size, offset) != static_cast<ssize_t>(size))
    throw Error("can't read {}", path_.string());
  return bytes;
}

std::string StoreFile::page(uint64_t id) const {
  const auto header = struct_at<PageHeader>(read(id * page_size_, sizeof(PageHeader)), 0);
  if (header.id != id) throw Error("page {} of {} is damaged", id, path_.string());
  return read(id * page_size_, (uint64_t{header.further_pages} + 1) * page_size_);
}

void StoreFile::walk(std::string_view node, const Visitor& visitor, uint64_t& pages_left, int depth) const {
  constexpr int kDeepest = 32;
  const auto header = struct_at<PageHeader>(node, 0);
  if ((header.kind != kBranch && header.kind != kLeaf) || pages_left-- == 0 || depth > kDeepest)
    throw Error("the tree in {} is damaged", path_.string());
  static_assert(sizeof(BranchElement) == sizeof(LeafElement));
  for (uint64_t i = 0, at = sizeof header; i < header.count; ++i, at += sizeof(LeafElement)) {
    if (header.kind == kBranch) {
      walk(page(struct_at<BranchElement>(node, at).child), visitor, pages_left, depth + 1);
    } else {
      const auto leaf = struct_at<LeafElement>(node, at);
      visitor(part_of(node, at + leaf.offset, leaf.key_size),
              part_of(node, at + leaf.offset + leaf.key_size, leaf.value_size));
    }
  }
}

void StoreFile::visit(std::string_view bucket, const Visitor& visitor) const {
  uint64_t pages_left = size_ / page_size_;
  const auto enter = [&](std::string_view name, std::string_view value) {
    if (name != bucket) return;
    const uint64_t root = struct_at<BucketHeader>(value, 0).root;
    walk(root != 0 ? page(root) : std::string(value.substr(sizeof(BucketHeader))), visitor, pages_left);
  };
  walk(page(root_), enter, pages_left);
}

}  // namespace seamgrid
