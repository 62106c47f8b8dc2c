//! The segments that a disk still needs, in the order in which its watermark will free them.

use std::collections::BTreeSet;
use std::ops::RangeFrom;

/// An ordered set whose greatest item is cheap to replace with a greater one, as every write does.
pub struct Held<T> {
    tree: BTreeSet<T>,
    /// Greater than all that is in the tree.
    top: Option<T>,
}

impl<T> Default for Held<T> {
    fn default() -> Self {
        Self { tree: BTreeSet::new(), top: None }
    }
}

impl<T: Ord + Copy> Held<T> {
    pub fn is_empty(&self) -> bool {
        self.first().is_none()
    }

    pub fn first(&self) -> Option<&T> {
        self.tree.first().or(self.top.as_ref())
    }

    pub fn last(&self) -> Option<&T> {
        self.top.as_ref().or_else(|| self.tree.last())
    }

    pub fn len(&self) -> usize {
        self.tree.len() + usize::from(self.top.is_some())
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &T> {
        self.tree.iter().chain(&self.top)
    }

    pub fn range(&self, range: RangeFrom<T>) -> impl Iterator<Item = &T> {
        let top = self.top.as_ref().filter(|top| range.contains(top));
        self.tree.range(range).chain(top)
    }

    pub fn insert(&mut self, item: T) {
        if self.last() < Some(&item) {
            self.tree.extend(self.top.replace(item));
        } else if self.top != Some(item) {
            self.tree.insert(item);
        }
    }

    /// Returns whether the item was there.
    pub fn remove(&mut self, item: &T) -> bool {
        self.top.take_if(|top| top == item).is_some() || self.tree.remove(item)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_answers_as_a_plain_set_does() {
        let (mut held, mut plain) = (Held::default(), BTreeSet::new());
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..10_000 {
            let item = rng.u8(..8);
            match rng.u8(..4) {
                0 => assert_eq!(held.remove(&item), plain.remove(&item)),
                1 => assert!(plain.pop_first().is_none_or(|first| held.remove(&first))),
                _ => {
                    held.insert(item);
                    plain.insert(item);
                }
            }
            assert!(held.iter().eq(&plain) && held.range(item..).eq(plain.range(item..)));
            assert_eq!((held.first(), held.last()), (plain.first(), plain.last()));
            assert_eq!((held.is_empty(), held.len()), (plain.is_empty(), plain.len()));
        }
    }
}
