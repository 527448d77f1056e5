//! A paged copy-on-write array. Clones share unchanged pages, so copying two million accounts for a
//! snapshot does not delay a block.

use std::sync::Arc;

const PAGE: usize = 512;

#[derive(Clone, Debug)]
pub(crate) struct Paged<T> {
    pages: Vec<Arc<[T; PAGE]>>,
    len: usize,
}

impl<T: Clone + Default> Paged<T> {
    pub fn filled(value: T, len: usize) -> Self {
        let page = Arc::new(std::array::from_fn(|_| value.clone()));
        Self { pages: vec![page; len.div_ceil(PAGE)], len }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn get(&self, index: usize) -> Option<&T> {
        (index < self.len).then(|| &self.pages[index / PAGE][index % PAGE])
    }

    /// Like [`Self::get`], and also reads the page's reference count, as [`Self::get_mut`] will.
    pub fn prefetch(&self, index: usize) -> Option<(T, usize)> {
        Some((self.get(index)?.clone(), Arc::strong_count(&self.pages[index / PAGE])))
    }

    pub fn get_mut(&mut self, index: usize) -> Option<&mut T> {
        (index < self.len).then(|| &mut Arc::make_mut(&mut self.pages[index / PAGE])[index % PAGE])
    }

    pub fn push(&mut self, value: T) {
        if self.len.is_multiple_of(PAGE) {
            self.pages.push(Arc::new(std::array::from_fn(|_| T::default())));
        }
        Arc::make_mut(&mut self.pages[self.len / PAGE])[self.len % PAGE] = value;
        self.len += 1;
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.pages.iter().flat_map(|page| page.iter()).take(self.len)
    }
}
