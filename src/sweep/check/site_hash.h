#pragma once

#include "base/lanes/lanes.h"

SG_BEGIN_LANES

template <class Word>
struct SiteHash {
  Word low;
  Word high;
};

/// For a `uint32_t` or a `Vec`. The low half is a bijection of the site. The high half takes in `a` again:
/// from the low half alone, the two had only 53 good bits.
template <class Word>
SG_INLINE SiteHash<Word> hash_site(Word site) {
  const Word a = site * 0x9e3779b9U;
  const Word b = (a ^ (a >> 16) ^ 0x1ce4e5b9U) * 0xbf58476dU;
  const Word low = (b ^ (b >> 15) ^ 0x133111ebU) * 0x94d049bbU;
  return {low, (low ^ (low >> 16) ^ a) * 0x7f4a7c15U};
}

SG_END_LANES
